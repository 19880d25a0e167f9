package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"
)

func TestSlowHandshakeAgesOnlyTheEarliestSlotOfACommand(t *testing.T) {
	const handshakeSlots = 4
	var readerAddress string
	controller := startScriptedServer(t, func(writer http.ResponseWriter, request *http.Request) {
		readerAddress = request.RemoteAddr
		_, _ = io.WriteString(writer, `{"slot": 1000}`)
	}, func(writer http.ResponseWriter, request *http.Request) {
		slot, _ := strconv.Atoi(request.Header.Get(CommandSlotHeader))
		earliestSlot, _ := strconv.Atoi(request.Header.Get(EarliestSlotHeader))
		if earliestSlot == 0 || slot-earliestSlot < handshakeSlots || request.RemoteAddr != readerAddress {
			t.Errorf("slot=%d earliest slot=%d address=%s, expected a difference of at least %d and the address %s",
				slot, earliestSlot, request.RemoteAddr, handshakeSlots, readerAddress)
		}
		_, _ = io.WriteString(writer, `{}`)
	})
	controller.commandClient.httpClient.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(handshakeSlots * slotDuration)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	if _, err := controller.ReleaseHolds(t.Context()); err != nil {
		t.Fatal(err)
	}
}
