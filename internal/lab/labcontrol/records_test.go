package labcontrol

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/mistral-grid/gridpact/internal/lab/history"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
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
	if wordCount := len(recordWords{}); wordCount > 64 {
		t.Fatalf("a record has %d words, expected at most the mask's 64", wordCount)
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
	for _, record := range records {
		buffer = appendRecord(buffer, record)
	}
	for _, expected := range records {
		var actual history.Record
		actual, buffer = decodeRecord(buffer)
		testutil.RequireEqual(t, "record", actual, expected)
	}
	testutil.RequireEqual(t, "remaining bytes", len(buffer), 0)
}
