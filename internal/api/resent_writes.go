package api

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/jsonreply"
)

// maxRememberedWrites bounds the finished writes that one handler remembers.
const maxRememberedWrites = 256

// instanceID is the value of client.InstanceHeader.
var instanceID = rand.Text()

type writeID [sha256.Size]byte

// writeCopies counts the copies of each write that are running, or have finished without a refusal. It is safe for concurrent use.
type writeCopies struct {
	mutex  sync.Mutex
	counts map[writeID]int
	// finished has one entry for each finished copy in counts, oldest first.
	finished []writeID
}

// reportResentWrites replaces a refusal of next with status 504 if another copy of the request can take effect.
// Proxies and browsers resend a request whose connection has failed. It must run inside requireToken.
func reportResentWrites(next http.HandlerFunc) http.HandlerFunc {
	copies := &writeCopies{counts: map[writeID]int{}}
	return func(writer http.ResponseWriter, request *http.Request) {
		requestID := request.Header.Get(client.RequestIDHeader)
		if requestID == "" {
			next(writer, request)
			return
		}
		if instance := request.Header.Get(client.InstanceHeader); instance != "" && instance != instanceID {
			// The client takes a refusal by that process as final.
			jsonreply.WriteError(writer, jsonreply.NewError(http.StatusPreconditionFailed, "%s=%.40q names another process, expected %s", client.InstanceHeader, instance, instanceID))
			return
		}
		id, isRefused := writeID(sha256.Sum256([]byte(getToken(request).Name+" "+requestID))), false
		copies.addCopy(id)
		defer func() { copies.finishCopy(id, isRefused) }()
		next(jsonreply.InterceptErrors(writer, func(reply *client.Error) *client.Error {
			isRefused = reply.StatusCode != http.StatusGatewayTimeout
			if !isRefused || reply.StatusCode < http.StatusBadRequest || !copies.hasOtherCopy(id) {
				return reply
			}
			message := fmt.Sprintf("the request was resent, and its other copy can have taken effect; this copy has failed: %s", reply.Message)
			return &client.Error{StatusCode: http.StatusGatewayTimeout, Message: message}
		}), request)
	}
}

func (c *writeCopies) addCopy(id writeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts[id]++
}

func (c *writeCopies) hasOtherCopy(id writeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counts[id] > 1
}

func (c *writeCopies) finishCopy(id writeID, isRefused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isRefused {
		if c.finished = append(c.finished, id); len(c.finished) <= maxRememberedWrites {
			return
		}
		id, c.finished = c.finished[0], c.finished[1:]
	}
	if c.counts[id]--; c.counts[id] == 0 {
		delete(c.counts, id)
	}
}
