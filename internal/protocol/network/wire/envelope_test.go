package wire

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/internal/protocol/model"
)

const (
	testClusterSize              = 1000
	testSlot        model.Slot   = 7_200_000_000
	senderID        model.NodeID = 258
	receiverID      model.NodeID = 3
	testClockError               = 40 * time.Millisecond
)

var (
	testNow        = model.Instant{Wall: testSlot.GetStart() + 30*time.Millisecond, Monotonic: time.Hour}
	oldKey, newKey = []byte("old test key"), []byte("new test key")
)

func newKeyring(keys ...[]byte) *Keyring {
	keyring := NewKeyring("test")
	keyring.SetKeys(keys[0], keys[1:]...)
	return keyring
}

func newEndpointWith(id model.NodeID, authenticator Authenticator) *Endpoint {
	return NewEndpoint(id, testClusterSize, authenticator, 0, testClockError)
}

var testKeyring = newKeyring(oldKey)

func newEndpoint(id model.NodeID) *Endpoint { return newEndpointWith(id, testKeyring) }

func sealPull(authenticator Authenticator) []byte {
	return newEndpointWith(senderID, authenticator).Seal(receiverID, testNow.Wall, &Pull{Slot: testSlot})
}

func getLater(elapsed time.Duration) model.Instant {
	return model.Instant{Wall: testNow.Wall + elapsed, Monotonic: testNow.Monotonic + elapsed}
}

func checkOpen(t *testing.T, name string, endpoint *Endpoint, now model.Instant, datagram []byte, expected error) {
	t.Helper()
	if received, err := endpoint.Open(now, datagram); !errors.Is(err, expected) || (received.Messages == nil) != (err != nil) {
		t.Errorf("%s: messages=%v error=%v, expected error=%v", name, received.Messages, err, expected)
	}
}

func TestChangedDatagramsAreRefused(t *testing.T) {
	for _, message := range listExamples() {
		endpoint, datagram := newEndpoint(receiverID), newEndpoint(senderID).Seal(receiverID, testNow.Wall, message)
		variants := [][]byte{append(slices.Clone(datagram), 0)}
		for bit := range 8 * len(datagram) {
			flipped := slices.Clone(datagram)
			flipped[bit/8] ^= 1 << (bit % 8)
			variants = append(variants, flipped, datagram[:bit/8])
		}
		for _, variant := range variants {
			if _, err := endpoint.Open(testNow, variant); !errors.Is(err, ErrForged) && !errors.Is(err, ErrMalformed) {
				t.Fatalf("%T: datagram=%x error=%v, expected forged or malformed", message, variant, err)
			}
		}
		checkOpen(t, "the original after its forgeries", endpoint, testNow, datagram, nil)
	}
}

func TestTagBindsTheReceiverTheClusterIDAndTheTerm(t *testing.T) {
	checkOpen(t, "other receiver", newEndpoint(receiverID+1), testNow, sealPull(testKeyring), ErrForged)
	foreign := NewKeyring("other")
	foreign.SetKeys(oldKey)
	checkOpen(t, "other cluster ID", newEndpoint(receiverID), testNow, sealPull(foreign), ErrForged)
	inOtherTerm := newEndpoint(receiverID)
	inOtherTerm.GetTagContext = func(model.Slot) uint64 { return 1 }
	checkOpen(t, "other term", inOtherTerm, testNow, sealPull(testKeyring), ErrForged)
	for _, message := range []Message{&Probe{}, &ProbeReply{}, &ChunkRequest{}, &Chunk{Size: 1, Data: "x"}} {
		checkOpen(t, "a kind that binds no term", inOtherTerm, testNow, newEndpoint(senderID).Seal(receiverID, testNow.Wall, message), nil)
	}
}

func TestKeyRotationKeepsAdjacentStagesCompatible(t *testing.T) {
	stages := [][][]byte{{oldKey}, {oldKey, newKey}, {newKey, oldKey}, {newKey}}
	// One keyring passes through the stages, as a running controller's does.
	receiving := NewKeyring("test")
	for receiverStage, keys := range stages {
		receiving.SetKeys(keys[0], keys[1:]...)
		for senderStage, senderKeys := range stages {
			var expected error
			if receiverStage == 0 && senderStage >= 2 || receiverStage == 3 && senderStage <= 1 {
				expected = ErrForged
			}
			checkOpen(t, "rotation", newEndpointWith(receiverID, receiving), testNow, sealPull(newKeyring(senderKeys...)), expected)
		}
	}
}

func TestDatagramIsAcceptedAtMostOnce(t *testing.T) {
	// The first arrival varies against both the timestamp and the filter's rotation.
	for first := -Freshness + time.Millisecond; first < Freshness; first += 333 * time.Millisecond {
		for uptime := 2 * Freshness; uptime < 6*Freshness; uptime += 777 * time.Millisecond {
			endpoint, peer, datagram := NewEndpoint(receiverID, testClusterSize, testKeyring, testNow.Monotonic-uptime, 0), newEndpoint(senderID), sealPull(testKeyring)
			acceptedCount := 0
			for elapsed := -uptime; elapsed < 5*Freshness; elapsed += 250 * time.Millisecond {
				checkOpen(t, "other traffic", endpoint, getLater(elapsed), peer.Seal(receiverID, getLater(elapsed).Wall, &Horizon{}), nil)
				if elapsed < first {
					continue
				}
				if _, err := endpoint.Open(getLater(max(first, elapsed-249*time.Millisecond)), datagram); err == nil {
					acceptedCount++
				}
			}
			if acceptedCount != 1 {
				t.Fatalf("first=%v uptime=%v: acceptedCount=%d, expected 1", first, uptime, acceptedCount)
			}
		}
	}
}

func TestStaleDatagramsAreRefused(t *testing.T) {
	for age, expected := range map[time.Duration]error{
		Freshness - time.Millisecond: nil, Freshness: ErrReplayed, -Freshness + time.Millisecond: nil, -Freshness: ErrReplayed,
		// The short timestamp repeats, but the tag covers the whole one.
		65_536 * time.Millisecond: ErrForged,
	} {
		checkOpen(t, "age="+age.String(), newEndpoint(receiverID), getLater(age), sealPull(testKeyring), expected)
	}
	for startDelay, expected := range map[time.Duration]error{testClockError: nil, testClockError + time.Millisecond: ErrReplayed} {
		restarted := NewEndpoint(receiverID, testClusterSize, testKeyring, testNow.Monotonic+startDelay, testClockError)
		checkOpen(t, "sent before a start", restarted, getLater(time.Second), sealPull(testKeyring), expected)
	}
	probe := newEndpoint(senderID).Seal(receiverID, testNow.Wall-time.Hour, &Probe{})
	checkOpen(t, "probe from a clock that is an hour off", newEndpoint(receiverID), testNow, probe, nil)
}
