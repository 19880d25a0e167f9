package config

import (
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

func TestOfflineChangeCannotRestoreLoadPastThePolicy(t *testing.T) {
	for _, hasPolicy := range []bool{false, true} {
		current := parseRunningFile(t)
		current.Cluster.Policy.RestoresOnlyOnRelease = hasPolicy
		edited := parseRunningFile(t, "sheddable_kw: 50", "sheddable_kw: 5")
		_, _, err := BuildOfflineSuccessor(&model.Configuration{Epoch: 1, ConfigurationContent: Encode(current)}, edited)
		if (err != nil) != hasPolicy || err != nil && !strings.Contains(err.Error(), "restoration policy") {
			t.Errorf("hasPolicy=%t: error=%v, expected a refusal only under a restoration policy", hasPolicy, err)
		}
	}
}

func TestOfflineChangeCannotRestoreLoadThatMayAwaitARelease(t *testing.T) {
	stored := &model.Configuration{Epoch: 1, ConfigurationContent: Encode(parseRunningFile(t))}
	edited := parseRunningFile(t, "sheddable_kw: 50", "sheddable_kw: 5")
	_, _, err := BuildOfflineSuccessor(stored, edited, model.Policy{RestoresOnlyOnRelease: true})
	if err == nil || !strings.Contains(err.Error(), "restoration policy") {
		t.Errorf("error=%v, expected a refusal that names the restoration policy", err)
	}
}

func TestOfflineChangeCannotMakeAnOrderAdditiveUnderThePolicy(t *testing.T) {
	stored, edited := &model.Configuration{Epoch: 1, ConfigurationContent: Encode(parseRunningFile(t))}, parseRunningFile(t)
	edited.Cluster.Policy.IsOrderAdditive = true
	_, _, err := BuildOfflineSuccessor(stored, edited, model.Policy{RestoresOnlyOnRelease: true})
	if err == nil || !strings.Contains(err.Error(), "order_mode") {
		t.Errorf("error=%v, expected a refusal that names order_mode", err)
	}
}
