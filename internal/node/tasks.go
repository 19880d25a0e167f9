package node

import (
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/config"
	"github.com/mistral-grid/gridpact/internal/protocol"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// This file holds the computations that run outside the event loop, because their time grows with the cluster.

// runTask must be called without the mutex.
func (n *Node) runTask(task protocol.Task) {
	removeThread := n.options.Parallelism.addBackgroundThread()
	record := task.Run()
	removeThread()
	var decoded *decodedConfiguration
	if record != nil {
		decoded = n.decodeInBackground(record)
	}
	// A stopped controller needs no result.
	_ = n.callEngine(func(now model.Instant) {
		if decoded != nil {
			n.epochs.fetched = decoded
		}
		n.engine.HandleTask(now, task, &n.output)
	})
}

// decodedConfiguration is what the node derives from a configuration before it adopts that.
type decodedConfiguration struct {
	hash model.ConfigurationHash
	// view is nil unless err is.
	view        *backend.Configuration
	err         error
	matchesFile bool
	// keyChangeBase is the configuration for which isOwnKeyChange holds the result of config.IsOwnKeyChange, or 0.
	keyChangeBase  model.ConfigurationHash
	isOwnKeyChange bool
}

// configurationDecoder holds only immutable data, so it works without the mutex.
type configurationDecoder struct {
	id   model.NodeID
	file *config.Config
	// base is a similar configuration, whose lists the result can share.
	base StartConfig
}

// getDecoder returns the decoder for record.
func (n *Node) getDecoder(record *model.Configuration) configurationDecoder {
	state, base := &n.epochs, n.options.Start
	isStartRecord := base.record != nil && base.record.Hash == record.Hash
	if held := state.current; held != nil {
		base = StartConfig{held.Content, held.Record}
	} else if count := len(state.committed); count > 0 && !isStartRecord {
		base = StartConfig{state.committed[count-1].Content, state.committed[count-1].Record}
	}
	return configurationDecoder{n.options.ID, n.options.Config, base}
}

func (d configurationDecoder) decodeConfiguration(record *model.Configuration) *decodedConfiguration {
	content, err := d.base.decodeRecord(record)
	if err != nil {
		return &decodedConfiguration{hash: record.Hash, err: err}
	}
	view := backend.NewDecodedConfiguration(d.id, record, content)
	view.ShareControllers(d.file)
	view.ShareControllers(d.base.Content)
	return &decodedConfiguration{hash: record.Hash, view: view, matchesFile: d.file.MatchesEpoch(view.Content)}
}

// decodeInBackground must be called without the mutex.
func (n *Node) decodeInBackground(record *model.Configuration) *decodedConfiguration {
	defer n.options.Parallelism.addBackgroundThread()()
	n.mutex.Lock()
	decoder := n.getDecoder(record)
	n.mutex.Unlock()
	decoded := decoder.decodeConfiguration(record)
	if current := decoder.base.record; !record.IsCommitted && !current.Cluster.IsCommandSite(record.Origin) {
		decoded.keyChangeBase, decoded.isOwnKeyChange = current.Hash, config.IsOwnKeyChange(current, record)
	}
	return decoded
}

// findDecoded returns the field that holds the result of decodeInBackground for record, or nil.
func (s *epochState) findDecoded(record *model.Configuration) **decodedConfiguration {
	for _, held := range []**decodedConfiguration{&s.fetched, &s.submitted} {
		if *held != nil && (*held).hash == record.Hash {
			return held
		}
	}
	return nil
}

// takeDecoded removes and returns the result of decodeInBackground for record, or returns nil.
func (s *epochState) takeDecoded(record *model.Configuration) (decoded *decodedConfiguration) {
	if held := s.findDecoded(record); held != nil {
		decoded, *held = *held, nil
	}
	return decoded
}

// isOwnKeyChange implements protocol.Config.IsOwnKeyChange.
func (n *Node) isOwnKeyChange(current, next *model.Configuration) bool {
	if held := n.epochs.findDecoded(next); held != nil && (*held).keyChangeBase == current.Hash {
		return (*held).isOwnKeyChange
	}
	return config.IsOwnKeyChange(current, next)
}
