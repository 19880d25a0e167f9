package labcontrol

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/protocol/rules/roster"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

// listPointerFields returns the names of the fields, at any depth, that are neither structs nor numbers nor booleans.
func listPointerFields(parent reflect.Type) (names []string) {
	for field := range parent.Fields() {
		if field.Type.Kind() == reflect.Struct {
			names = append(names, listPointerFields(field.Type)...)
		} else if field.Type.Kind() > reflect.Complex128 {
			names = append(names, field.Name)
		}
	}
	return names
}

func TestRecordCanBeCopiedBetweenProcesses(t *testing.T) {
	testutil.RequireEqual(t, "fields with pointers", listPointerFields(reflect.TypeFor[history.Record]()), []string{"Excluded"})
	if wordCount := len(recordWords{}); wordCount > 63 {
		t.Fatalf("a record has %d words, expected at most the mask's 63", wordCount)
	}
}

func TestRecordsSurviveEncoding(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	records := []history.Record{{}, {Kind: history.KindKnown, Excluded: make([]model.NodeID, model.MaxControllers)}}
	for range 100 {
		value, _ := quick.Value(reflect.TypeFor[history.Record](), random)
		record := value.Interface().(history.Record)
		record.Excluded = append(record.Excluded, 7)
		records = append(records, record)
	}
	var buffer []byte
	encoder, decoder := newRecordCodec(), newRecordCodec()
	for _, record := range records {
		buffer = encoder.appendRecord(buffer, record)
	}
	for _, expected := range records {
		var actual history.Record
		actual, buffer = decoder.decodeRecord(buffer)
		testutil.RequireEqual(t, "record", actual, expected)
	}
	testutil.RequireEqual(t, "remaining bytes", len(buffer), 0)
}

// Each list has about 2,000 of 10,000 controllers, and 20 of them change in each slot.
func TestRingHoldsAMinuteOfLongExcludedLists(t *testing.T) {
	memory, random := new(sharedMemory), rand.New(rand.NewSource(1))
	server, client := Server{memory: memory, codec: newRecordCodec()}, Client{memory: memory, codec: newRecordCodec()}
	var excluded roster.Set
	for id := model.NodeID(0); id < model.MaxControllers; id += 5 {
		excluded = append(excluded, id)
	}
	var expected []history.Record
	for slot := range model.Slot(240) {
		for range 20 {
			excluded = excluded.Toggle(roster.Set{model.NodeID(random.Intn(model.MaxControllers))})
		}
		batch := []history.Record{
			{Kind: history.KindDecided, Slot: slot, Excluded: excluded[:1000]},
			{Kind: history.KindDecided, Slot: slot},
			{Kind: history.KindKnown, Slot: slot, Depth: 1, Excluded: excluded},
			{Kind: history.KindKnown, Slot: slot, Depth: 2, Excluded: excluded},
			{Kind: history.KindCounts, Slot: slot, Excluded: excluded},
		}
		server.WriteRecords(batch)
		expected = append(expected, batch...)
	}
	actual, err := client.ReadRecords(nil)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "records are unchanged", reflect.DeepEqual(actual, expected), true)
}
