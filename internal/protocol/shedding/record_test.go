package shedding

import (
	"encoding/hex"
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func drawRecord(t *rapid.T) Record {
	requests := rapid.SliceOfNDistinct(rapid.Custom(drawRequest), 0, 3, func(r Request) SourceTag { return r.Source }).Draw(t, "requests")
	for index := range requests {
		requests[index].Site = 0
	}
	return NewRecord(testSlot-model.Slot(rapid.IntRange(0, 4).Draw(t, "versionAge")), requests)
}

func TestTwoCopiesAreEqualAfterOneExchange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := drawRecord(t), drawRecord(t)
		if merged := a.Merge(b); merged.Encode() != b.Merge(a).Encode() || merged.Encode() != b.Merge(merged).Encode() {
			t.Fatalf("merged=%+v, but %+v in the other order, and %+v after the reply", merged, b.Merge(a), b.Merge(merged))
		}
	})
}

// Records are stored, so their encoding must not change.
func TestRecordEncodingIsStable(t *testing.T) {
	record := NewRecord(300, []Request{{3, 0x4001, 500, 290, Forever}, {3, 0x0002, 0, 301, 310}})
	testutil.RequireEqual(t, "encoding", hex.EncodeToString([]byte(record.Encode())), "ac0202"+"000200ad020a"+"4001f403a20200")
}

func TestLargestRecordKeepsTheHighestRequestsWithinItsBound(t *testing.T) {
	var requests []Request
	for index := range uint32(2 * maxRecordedRequests) {
		requests = append(requests, Request{0, SourceTag(255 - index), math.MaxUint32 - index, maxRecordSlot, maxRecordSlot + maxAge - 1})
	}
	record := NewRecord(maxRecordSlot, requests)
	if length, lowest := len(record.Encode()), record.Requests[0].Kilowatts; length > model.MaxRequestRecordBytes || lowest != math.MaxUint32-maxRecordedRequests+1 {
		t.Errorf("length=%d lowest=%d, expected at most %d bytes and the highest requests", length, lowest, model.MaxRequestRecordBytes)
	}
}
