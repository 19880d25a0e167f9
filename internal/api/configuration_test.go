package api

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/backend/backendtest"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func requireReplyError(t *testing.T, err error, statusCode int, text string) {
	t.Helper()
	if !client.HasStatusCode(err, statusCode) || !strings.Contains(err.Error(), text) || errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("error=%v, expected a definite one with status %d and %q", err, statusCode, text)
	}
}

func TestOnlyAnAdministratorChangesTheConfiguration(t *testing.T) {
	options, clients, tokenFile := newOptions(), map[string]*client.Client{}, ""
	for _, role := range []string{"read", "propose", "admin"} {
		tokenFile += role + "-desk " + role + " " + strings.Repeat(role, 8) + "\n"
	}
	options.TokenFile = filepath.Join(t.TempDir(), "tokens")
	testutil.RequireNoError(t, os.WriteFile(options.TokenFile, []byte(tokenFile), 0o600))
	f := startFixture(t, options)
	for _, role := range []string{"none", "read", "propose", "admin"} {
		var err error
		clients[role], err = client.New(f.baseURL, client.Options{Token: strings.Repeat(role, 8)})
		testutil.RequireNoError(t, err)
	}
	f.backend.UpdateState(func(state *backendtest.State) {
		state.Status.Shedding.Holds = []model.Hold{{Kilowatts: 600, Owner: 3, HasOwner: true}}
	})
	shown, err := clients["read"].GetConfiguration(t.Context(), 0)
	testutil.RequireNoError(t, err)
	edited := strings.Replace(shown.ClusterFile, "name: D,", "name: D, removed: true,", 1) + strings.Repeat("#", 2*maxBodyBytes)
	request := client.ConfigurationRequest{ClusterFile: edited, Source: "change 17", IsDryRun: true}
	_, err = clients["none"].ApplyConfiguration(t.Context(), request)
	requireReplyError(t, err, http.StatusUnauthorized, "token")
	_, err = clients["propose"].ApplyConfiguration(t.Context(), request)
	requireReplyError(t, err, http.StatusForbidden, "role admin")

	for _, isDryRun := range []bool{true, false} {
		request.IsDryRun = isDryRun
		result, err := clients["admin"].ApplyConfiguration(t.Context(), request)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "applied", result.IsApplied, !isDryRun)
		testutil.RequireEqual(t, "warning", result.Warnings[0], "removing controller 3 (D) ends its hold of 600 kW, which can restore load")
	}
	_, err = clients["admin"].ApplyConfiguration(t.Context(), request)
	requireReplyError(t, err, http.StatusConflict, "epoch=1, expected 2")
	epochs, err := clients["read"].ListEpochs(t.Context(), 1)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "epochs", []any{len(epochs), epochs[0].Author, epochs[0].Source, epochs[0].Changes[0].Key}, []any{1, "admin-desk", "change 17", "controllers[3]"})
}

// N889: the changes of all epochs have over 64 MiB, which is the client's limit for one reply.
func TestClientListsEpochsThatExceedOneReply(t *testing.T) {
	const epochCount, feedersPerSite = 72, 250
	f := startFixture(t, newOptions())
	current := *f.backend.GetConfiguration()
	name := strings.Repeat("x", 1000)
	for number := uint32(2); number <= epochCount; number++ {
		content, record := *current.Epochs[0].Content, *current.Record
		for index := range len(content.Controllers) * feedersPerSite {
			feeder := model.Feeder{Site: model.NodeID(index / feedersPerSite), Point: uint8(index % feedersPerSite), Priority: 1, NominalKilowatts: 1000 + number}
			content.Cluster.Policy.Feeders, content.FeederNames = append(content.Cluster.Policy.Feeders, feeder), append(content.FeederNames, fmt.Sprint(name, index))
		}
		record.Epoch = number
		current.Epochs = append(current.Epochs, backend.NewDecodedConfiguration(current.ID, &record, &content))
	}
	f.backend.SetConfiguration(&current)
	controller, err := client.New(f.baseURL, client.Options{Timeout: time.Minute})
	testutil.RequireNoError(t, err)
	epochs, err := controller.ListEpochs(t.Context(), 1)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "epoch count", len(epochs), epochCount-1)
	for index, epoch := range epochs {
		if epoch.Number != int64(index+2) || len(epoch.Changes) < 4*feedersPerSite {
			t.Fatalf("index=%d: epoch=%d with %d changes, expected epoch %d with one for each feeder", index, epoch.Number, len(epoch.Changes), index+2)
		}
	}
}

func TestBadConfigurationRequestIsNamed(t *testing.T) {
	f := startFixture(t, newOptions())
	for body, expected := range map[string]string{
		"version: 3": "one JSON object", `{"dryrun": true}`: "dryrun", "{} {}": "more text", `{"source": "\n"}`: "source=", `{"cluster_file": "version: 9"}`: "version=9",
	} {
		f.assertError(f.sendRequest(http.MethodPut, configurationPath, body), http.StatusBadRequest, expected)
	}
	f.assertError(f.sendRequest(http.MethodPut, configurationPath+"?dry_run=true", "{}"), http.StatusBadRequest, "expected none")
	f.assertError(f.sendRequest(http.MethodGet, configurationPath+"?slot=1", ""), http.StatusBadRequest, "epoch=EPOCH")
	f.assertError(f.sendRequest(http.MethodGet, configurationPath+"?epoch=2", ""), http.StatusNotFound, "newest is 1")
}

// An alert on the state of a removed controller would never end.
func TestRemovedControllerExportsNoState(t *testing.T) {
	f := startFixture(t, newOptions())
	f.backend.UpdateState(func(state *backendtest.State) { state.Status.Configuration.IsRemoved = true })
	if body := f.sendRequest(http.MethodGet, "/metrics", "").body; !strings.Contains(body, "gridpact_removed 1") || !strings.Contains(body, "gridpact_epoch 1") || strings.Contains(body, "gridpact_live") {
		t.Errorf("metrics=%s, expected gridpact_removed and gridpact_epoch without gridpact_live", body)
	}
}

func TestAddedLoadIsWarnedAbout(t *testing.T) {
	current, next := &config.Config{Cluster: model.NewCluster(3, 1, 1), Controllers: make([]config.Controller, 3)}, &config.Config{Cluster: model.NewCluster(4, 1, 1), Controllers: make([]config.Controller, 4)}
	next.Cluster.Policy.SheddableKilowatts = []uint32{10, 10, 10, 70}
	testutil.RequireEqual(t, "warnings", listConsequences(current, next, &model.Status{}),
		[]string{"the added sites have 70 of the 100 sheddable kW; nobody sheds their share until they run, so start them first"})
}
