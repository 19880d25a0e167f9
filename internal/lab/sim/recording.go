package sim

import (
	"time"
)

// flushRecords passes the shards' records to the recorder. In a parallel run,
// the recorder checks them while the next slot is simulated.
func (s *simulation) flushRecords(now time.Duration) {
	s.recording.Wait()
	for index, shard := range s.shards {
		s.flushedRecords[index], shard.records = shard.records, s.flushedRecords[index][:0]
		s.auditRecoveryRecords(s.flushedRecords[index])
	}
	record := func() {
		for _, records := range s.flushedRecords {
			s.recorder.Add(records...)
		}
		s.recorder.Advance(now)
	}
	if s.isParallel {
		s.recording.Go(record)
	} else {
		record()
	}
}
