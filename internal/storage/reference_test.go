package storage_test

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/storage"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// referenceStore is a naive model of the states that a Store may be in.
type referenceStore struct {
	horizon, attemptedHorizon model.Slot
	// votes were confirmed; attemptedVotes belong to an interrupted append.
	votes          map[model.Slot]model.Vote
	attemptedVotes []model.Vote
	// records is what reads must return now; versions is every record attempted.
	records  map[model.Slot]model.SlotRecord
	versions map[model.Slot][]model.SlotRecord
	// synced holds the slots whose decision must survive. The value is true if
	// the record has not been rewritten since, and so must survive whole.
	synced map[model.Slot]bool
	// written holds the slots that this process wrote since its last sync.
	written []model.Slot
}

func newReferenceStore() *referenceStore {
	return &referenceStore{votes: map[model.Slot]model.Vote{}, records: map[model.Slot]model.SlotRecord{},
		versions: map[model.Slot][]model.SlotRecord{}, synced: map[model.Slot]bool{}}
}

func (r *referenceStore) appendVotes(store *storage.Store, horizon model.Slot, votes []model.Vote) error {
	r.attemptedHorizon, r.attemptedVotes = max(r.horizon, horizon), votes
	err := store.AppendVotes(horizon, votes)
	if err == nil {
		r.horizon, r.attemptedVotes = r.attemptedHorizon, nil
		maps.Copy(r.votes, indexVotes(votes))
	}
	return err
}

func (r *referenceStore) bufferRecords(store *storage.Store, records []model.SlotRecord) error {
	for _, record := range records {
		r.records[record.Slot], r.versions[record.Slot] = record, append(r.versions[record.Slot], record)
		r.written = append(r.written, record.Slot)
		if r.synced[record.Slot] {
			r.synced[record.Slot] = false
		}
	}
	return store.BufferRecords(records)
}

func (r *referenceStore) syncHistory(store *storage.Store) error {
	err := store.SyncHistory()
	if err == nil {
		for _, slot := range r.written {
			r.synced[slot] = true
		}
		r.written = nil
	}
	return err
}

// verifyRecovery checks a reopened store, and adopts its choice among the permitted states.
func (r *referenceStore) verifyRecovery(t *testing.T, store *storage.Store, recovered storage.Recovered) {
	if recovered.Horizon != r.horizon && recovered.Horizon != r.attemptedHorizon {
		t.Fatalf("horizon=%d, expected %d or %d", recovered.Horizon, r.horizon, r.attemptedHorizon)
	}
	votes := indexVotes(recovered.Votes)
	for slot, vote := range votes {
		if vote != r.votes[slot] && !slices.Contains(r.attemptedVotes, vote) {
			t.Fatalf("vote=%+v, expected %+v", vote, r.votes[slot])
		}
	}
	for slot := range r.votes {
		if _, voted := votes[slot]; !voted {
			if _, decided := store.GetDecision(slot); !decided {
				t.Fatalf("slot=%d lost its vote without a decision", slot)
			}
		}
	}
	maps.Copy(r.votes, votes)
	newestOutputSlot := model.Slot(0)
	for slot, vote := range r.votes {
		if vote.Value.Output.Present {
			newestOutputSlot = max(newestOutputSlot, slot)
		}
	}
	if votes[newestOutputSlot] != r.votes[newestOutputSlot] {
		t.Fatalf("slot=%d lost the newest vote with an output state", newestOutputSlot)
	}
	r.horizon, r.attemptedHorizon, r.attemptedVotes, r.written = recovered.Horizon, recovered.Horizon, nil, nil

	for slot, versions := range r.versions {
		record, found := store.GetRecord(slot)
		whole, synced := r.synced[slot]
		switch {
		case whole:
			testutil.RequireEqual(t, "synced record", record, r.records[slot])
		case !found && synced:
			t.Fatalf("slot=%d lost its synced decision", slot)
		case !found:
			delete(r.records, slot)
		case !slices.ContainsFunc(versions, func(version model.SlotRecord) bool { return isVersionOrRemainder(record, version) }):
			t.Fatalf("record=%+v, expected one of %+v", record, versions)
		default:
			r.records[slot] = record
		}
	}
}

// isVersionOrRemainder also accepts version without its list or without its details.
func isVersionOrRemainder(record, version model.SlotRecord) bool {
	withoutList := version
	withoutList.Excluded, withoutList.KnownDepth = nil, 0
	if !version.Counts.Complete {
		withoutList.Counts, withoutList.Uncounted = model.Counts{}, nil
	}
	return reflect.DeepEqual(record, version) || reflect.DeepEqual(record, withoutList) ||
		reflect.DeepEqual(record, model.SlotRecord{Slot: version.Slot, Decision: version.Decision})
}

func (r *referenceStore) verifyQueries(t *testing.T, store *storage.Store, random *rand.Rand) {
	slot := drawSlot(random)
	record, _ := store.GetRecord(slot)
	testutil.RequireEqual(t, "record", record, r.records[slot])

	low, expectedMissing := slot-model.Slot(random.IntN(600)), slot
	for ; expectedMissing >= low && r.records[expectedMissing].Slot != 0; expectedMissing-- {
	}
	if missing, found := store.FindNewestMissing(low, slot); found != (expectedMissing >= low) || found && missing != expectedMissing {
		t.Fatalf("FindNewestMissing(%d, %d)=%d, %t, expected %d", low, slot, missing, found, expectedMissing)
	}
	oldest, found := store.GetOldestSlot()
	testutil.RequireEqual(t, "history is not empty", found, len(r.records) > 0)
	if found {
		testutil.RequireEqual(t, "oldest slot", oldest, slices.Min(slices.Collect(maps.Keys(r.records))))
	}
}
