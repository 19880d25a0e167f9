package wire

import (
	"reflect"
	"slices"
	"testing"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

// acceptAll verifies every tag, so that arbitrary bytes reach the body decoders.
type acceptAll struct{}

func (acceptAll) Sign(model.NodeID, []byte) Tag         { return Tag{} }
func (acceptAll) Verify(model.NodeID, []byte, Tag) bool { return true }

func sealExamples(f *testing.F) (datagrams [][]byte) {
	for _, message := range listExamples() {
		datagrams = append(datagrams, newEndpoint(senderID).Seal(receiverID, testNow.Wall, message))
		f.Add(datagrams[len(datagrams)-1])
	}
	return datagrams
}

func FuzzOpenAcceptsOnlySealedDatagrams(f *testing.F) {
	sealed := sealExamples(f)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		isSealed := slices.ContainsFunc(sealed, func(other []byte) bool { return slices.Equal(other, datagram) })
		if _, err := newEndpoint(receiverID).Open(testNow, datagram); (err == nil) != isSealed {
			t.Fatalf("error=%v, but isSealed=%t", err, isSealed)
		}
	})
}

func FuzzAuthenticBodiesEncodeBackToTheSameMessage(f *testing.F) {
	sealExamples(f)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if Describe(datagram, testNow.Wall) == "" {
			t.Fatal("the description is empty")
		}
		first, err := newEndpointWith(receiverID, acceptAll{}).Open(testNow, datagram)
		if err != nil || (first.SentAt-testNow.Wall).Abs() > Freshness {
			return
		}
		second, err := newEndpoint(receiverID).Open(testNow, newEndpoint(first.Sender).Seal(receiverID, first.SentAt, first.Messages...))
		if err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("second=%+v error=%v, expected %+v", second.Messages, err, first.Messages)
		}
	})
}
