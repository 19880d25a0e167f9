package sim

import (
	"time"

	"github.com/mistral-grid/gridpact/internal/lab/scenario"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
)

// configurationWriter stores a process's configuration records, as the node does: one batch at a time, which is repeated until it succeeds.
type configurationWriter struct {
	// The first syncingCount records end with syncingSequence, and all of them with sequence.
	records                   []model.ConfigurationRecord
	syncingCount              int
	syncingSequence, sequence uint64
	syncDoneAt                time.Duration
}

// queueConfigurations takes the records of the last engine call.
func (s *shard) queueConfigurations(host *controller) {
	writer := &host.process.writer.configurations
	writer.records, writer.sequence = append(writer.records, s.output.Configurations...), s.output.ConfigurationSequence
	if writer.syncingCount == 0 {
		s.scheduleConfigurationSync(host, s.now)
	}
}

func (s *shard) scheduleConfigurationSync(host *controller, start time.Duration) {
	// A record takes a sync of its file and one of the directory.
	const syncsPerRecord = 2
	writer, syncTime := &host.process.writer.configurations, scenario.ConvertMilliseconds(s.scenario.Simulator.FsyncMs)+host.disk.extraSyncTime
	writer.syncingCount, writer.syncingSequence = len(writer.records), writer.sequence
	writer.syncDoneAt = start + time.Duration(syncsPerRecord*writer.syncingCount)*syncTime
	if writer.syncingCount > 0 {
		s.queue.push(event{at: writer.syncDoneAt, kind: eventSyncDone, controller: host.id})
	}
}

// finishConfigurationSync confirms the running sync if it is complete and the process runs.
func (s *shard) finishConfigurationSync(host *controller) {
	if !host.canAnswer() {
		return
	}
	writer := &host.process.writer.configurations
	if writer.syncingCount == 0 || writer.syncDoneAt > s.now {
		return
	}
	for _, record := range writer.records[:writer.syncingCount] {
		if host.process.writer.store.SaveConfiguration(record) != nil {
			s.scheduleConfigurationSync(host, s.now+diskRetryInterval)
			return
		}
	}
	host.disk.files.ShareSectors(&s.configurationSectors, storage.IsConfigurationFile)
	host.process.engine.HandleConfigurationSync(host.clock.getInstant(s.now), writer.syncingSequence, &s.output)
	writer.records = writer.records[writer.syncingCount:]
	s.scheduleConfigurationSync(host, s.now)
	s.applyOutput(host)
}
