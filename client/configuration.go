package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// ConfigurationTimeout is the longest time for which a controller waits for the outcome of a change.
const ConfigurationTimeout = 3 * time.Minute

// ConfigurationChange is one difference between two configurations, in the terms of the cluster file.
type ConfigurationChange struct {
	// Key is a path such as "policy.shadow" or "controllers[4].zone". Each acceptor that joins or leaves has a change with the key "committee".
	Key string `json:"key"`
	// Site is the name of the controller concerned, if there is one.
	Site string `json:"site,omitempty"`
	// Old is empty for an addition, and New for a removal.
	Old string `json:"old,omitempty"`
	New string `json:"new,omitempty"`
}

func (c ConfigurationChange) String() string {
	subject := c.Key
	if c.Site != "" {
		subject += " (" + c.Site + ")"
	}
	switch {
	case c.Old == "":
		return fmt.Sprintf("%s: added %s", subject, c.New)
	case c.New == "":
		return fmt.Sprintf("%s: removed %s", subject, c.Old)
	}
	return fmt.Sprintf("%s: %s -> %s", subject, c.Old, c.New)
}

// Epoch says when a configuration came into force, and who applied it. Epoch 1 has only its number.
type Epoch struct {
	Number    int64      `json:"epoch"`
	StartSlot int64      `json:"start_slot,omitzero"`
	StartTime *time.Time `json:"start_time,omitzero"`
	// Author is the name of the token, which the controller Origin has verified. Source is ConfigurationRequest.Source.
	Author string `json:"author,omitempty"`
	Source string `json:"source,omitempty"`
	Origin *Site  `json:"origin,omitzero"`
	// EditedEpoch is 0 unless the cluster has made this epoch by itself, to replace acceptors. It is then the newest
	// epoch that an operator has made.
	EditedEpoch int64 `json:"edited_epoch,omitzero"`
	// Changes is the difference from the previous epoch. It is nil if the controller does not hold that.
	Changes []ConfigurationChange `json:"changes"`
}

// EpochList is the reply of GET /v1/epochs, in ascending order.
type EpochList struct {
	Epochs []Epoch `json:"epochs"`
	// HasMore is set if PageBytesHeader has ended the list before the newest epoch.
	HasMore bool `json:"has_more,omitzero"`
}

// PageBytesHeader ends a reply of GET /v1/epochs after the epoch with which its changes reach that many bytes of text.
// It is no query parameter, because earlier releases refuse unknown ones.
const PageBytesHeader = "Gridpact-Page-Bytes"

// epochPageBytes leaves most of maxReplyBytes to the last epoch of a page.
const epochPageBytes = 1 << 20

// Configuration is the reply of GET /v1/configuration.
type Configuration struct {
	Epoch
	// ClusterFile is YAML. Its key_file and api are those of the controller that answered.
	ClusterFile string `json:"cluster_file"`
}

// ConfigurationRequest is the body of PUT /v1/configuration.
type ConfigurationRequest struct {
	// ClusterFile is an edited Configuration.ClusterFile. Its epoch must still be in force.
	ClusterFile string `json:"cluster_file"`
	// Source is recorded with the change. It has at most MaxSourceBytes.
	Source   string `json:"source,omitempty"`
	IsDryRun bool   `json:"dry_run,omitzero"`
	// DropsInhibits lets the change remove feeders that are inhibited, or can be.
	DropsInhibits bool `json:"drop_inhibits,omitzero"`
}

// MaxSourceBytes bounds ConfigurationRequest.Source.
const MaxSourceBytes = 160

// ConfigurationResult is the reply of PUT /v1/configuration.
type ConfigurationResult struct {
	// Epoch is the new one if IsApplied. After a dry run, or without a difference, it has only the number in force and the Changes of the request.
	Epoch
	IsApplied bool `json:"applied"`
	// Warnings describes consequences that the difference does not show. It is never nil.
	Warnings []string `json:"warnings"`
}

// ClusterFileState compares the cluster file with which a controller started to the configurations that it holds.
type ClusterFileState string

// Cluster file states. Only a current file is in force.
const (
	ClusterFileCurrent  ClusterFileState = "current"
	ClusterFileOutdated ClusterFileState = "outdated"
	// ClusterFileEdited matches no epoch.
	ClusterFileEdited ClusterFileState = "edited"
)

// ConfigurationStatus is the part of Status that concerns the epochs.
type ConfigurationStatus struct {
	// Stage is "stable", or during a change "preparing", "checking", "sealing", "scheduled" or "starting".
	Stage string `json:"stage"`
	// IsFetching is true while the controller lacks the configuration in force, or the next one.
	IsFetching bool `json:"fetching"`
	// IsRemoved is true once the controller is no member.
	IsRemoved   bool             `json:"removed"`
	ClusterFile ClusterFileState `json:"cluster_file"`
}

// CommitteeStatus describes the acceptors in force.
type CommitteeStatus struct {
	AcceptorCount int `json:"acceptors"`
	// Absent lists the acceptors that the newest roster does not list. Decisions stop once they are a majority.
	Absent []int `json:"absent"`
	// Substitutions lists the seats that the cluster has given to other sites.
	Substitutions []Substitution `json:"substitutions"`
	// TimeoutMilliseconds is acceptor_timeout_ms. With 0, the cluster replaces no acceptor.
	TimeoutMilliseconds int64 `json:"acceptor_timeout_ms"`
	// IsReplacing is true while the cluster changes its substitutes.
	IsReplacing bool `json:"replacing"`
}

// Substitution states that Substitute holds the seat of Acceptor, which has been absent.
type Substitution struct {
	Acceptor   Site `json:"acceptor"`
	Substitute Site `json:"substitute"`
}

// GetConfiguration returns the configuration of epoch, or the one in force if epoch is 0.
func (c *Client) GetConfiguration(ctx context.Context, epoch int64) (Configuration, error) {
	return requestJSON[Configuration](ctx, c, http.MethodGet, fmt.Sprint("/v1/configuration?epoch=", epoch), nil)
}

// ListEpochs returns the epochs with a number above after that the controller holds.
func (c *Client) ListEpochs(ctx context.Context, after int64) ([]Epoch, error) {
	epochs := []Epoch{}
	for {
		header := http.Header{PageBytesHeader: {fmt.Sprint(epochPageBytes)}}
		page, err := requestJSONWithHeader[EpochList](ctx, c, http.MethodGet, fmt.Sprint("/v1/epochs?after=", after), nil, header)
		if err != nil {
			return nil, err
		}
		if epochs = append(epochs, page.Epochs...); !page.HasMore {
			return epochs, nil
		}
		if len(page.Epochs) == 0 || epochs[len(epochs)-1].Number <= after {
			return nil, fmt.Errorf("GET /v1/epochs?after=%d: has_more=true, expected a later epoch in the reply", after)
		}
		after = epochs[len(epochs)-1].Number
	}
}

// ApplyConfiguration returns once the change is in force, which can take ConfigurationTimeout longer than Options.Timeout.
// An error means that it never will be, unless it wraps ErrOutcomeUnknown.
func (c *Client) ApplyConfiguration(ctx context.Context, request ConfigurationRequest) (ConfigurationResult, error) {
	const path = "/v1/configuration"
	body, err := json.Marshal(request)
	if err != nil {
		return ConfigurationResult{}, err
	}
	waiting := c.deriveClient(c.options.Timeout + ConfigurationTimeout)
	defer waiting.Close()
	sendRequest := sendCommand[ConfigurationResult]
	if request.IsDryRun {
		sendRequest = requestJSONWithHeader[ConfigurationResult]
	}
	result, err := sendRequest(ctx, waiting, http.MethodPut, path, body, http.Header{})
	if err == nil && (result.Warnings == nil || !request.IsDryRun && !result.IsApplied && len(result.Changes) > 0) {
		err = fmt.Errorf("the reply of PUT %s is no result of that request, so a proxy can have sent it; %w", path, ErrOutcomeUnknown)
	}
	return result, err
}
