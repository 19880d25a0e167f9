// Package client is the Go client of a controller's HTTP API, and defines the API's JSON types.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/mistral-grid/gridpact/internal/backend/replytimeout"
)

const (
	// DefaultTimeout limits a read unless Options.Timeout is set.
	DefaultTimeout = 10 * time.Second
	maxReplyBytes  = 64 << 20
	maxErrorBytes  = 4096
)

// ControllerHeader is the request header that names the controller for which a request is meant. Any other controller replies with status 421.
const ControllerHeader = "Gridpact-Controller"

// InstanceHeader is the reply header that identifies a controller's process. A reply without it can be a proxy's.
// In a write with RequestIDHeader, it names the only process that may execute it. Any other replies with status 412.
const InstanceHeader = "Gridpact-Instance"

// ConnectionHeader is the reply header with the result of FormatConnection for the connection on which the controller has
// received a request with RequestIDHeader. If that is the client's own connection, no proxy has resent the request.
const ConnectionHeader = "Gridpact-Connection"

// RequestIDHeader is an optional request header with a unique value. A controller that fails a resent copy of a write
// replies with status 504 if it has accepted another copy.
const RequestIDHeader = "Gridpact-Request-Id"

// These mark a refusal that does not mean that nothing changed.
var (
	errProxyReply    = errors.New("which is not the controller's own reply")
	errOtherInstance = errors.New("from another process than the previous reply, so a proxy can have resent the request")
	errIndirectReply = errors.New("through a proxy or an address translation, so the request can have been resent after another controller took it")
)

// FormatConnection returns a value of ConnectionHeader. Each address is a host:port pair.
func FormatConnection(clientAddress, serverAddress string) string {
	return clientAddress + " " + serverAddress
}

// FormatControllerIdentity returns a value of ControllerHeader.
func FormatControllerIdentity(clusterID string, id int) string {
	return fmt.Sprintf("%s/%d", url.PathEscape(clusterID), id)
}

// Options configures a Client. The zero value suits a controller on loopback.
type Options struct {
	// Token is sent as a bearer token if it is not empty.
	Token string
	// TLSConfig sets the trusted certificate authorities. Nil uses the system's.
	TLSConfig *tls.Config
	// Timeout limits each request except the event stream. The default is DefaultTimeout for a read,
	// and GetDefaultCommandTimeout for a proposal, withdrawal or command.
	Timeout time.Duration
	// ControllerIdentity is sent in ControllerHeader if it is not empty.
	ControllerIdentity string
}

// Client calls one controller. It is safe for concurrent use.
type Client struct {
	baseURL    string
	options    Options
	httpClient *http.Client
	// commandClient, unless nil, sends proposals, withdrawals and commands, with a longer timeout.
	commandClient *Client
	replyTimeout  time.Duration
	// lastInstance holds the last value of InstanceHeader. The clients of one call of New share it.
	lastInstance *atomic.Value
}

// Error is a reply with a status code other than 200.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
}

func (e *Error) Error() string { return fmt.Sprintf("HTTP %d: %s", e.StatusCode, e.Message) }

// New returns a client for address: "host:port", "http://host:port" or "https://host:port".
// Without a scheme it uses HTTPS if options has a Token or TLSConfig, and HTTP otherwise.
func New(address string, options Options) (*Client, error) {
	if !strings.Contains(address, "://") {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("address=%q, expected host:port or a URL", address)
		}
		scheme := "http://"
		if options.Token != "" || options.TLSConfig != nil {
			scheme = "https://"
		}
		address = scheme + address
	}
	parsed, err := url.Parse(address)
	if err != nil || parsed.Hostname() == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.RawQuery != "" {
		return nil, fmt.Errorf("address=%q, expected host:port or an http or https URL without a query", address)
	}
	if host := parsed.Hostname(); options.Token != "" && parsed.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return nil, fmt.Errorf("address=%q would send the token without TLS, expected https or a loopback host", address)
	}
	baseURL, commandTimeout := strings.TrimRight(address, "/"), cmp.Or(options.Timeout, GetDefaultCommandTimeout())
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	c := (&Client{baseURL: baseURL, options: options, lastInstance: new(atomic.Value)}).deriveClient(options.Timeout)
	c.commandClient = c.deriveClient(commandTimeout)
	return c, nil
}

// GetDefaultCommandTimeout returns a timeout that covers the reply of a controller with the longest action delay.
func GetDefaultCommandTimeout() time.Duration { return DefaultTimeout + replytimeout.GetMaximum() }

// deriveClient returns a client with its own connections. It limits their setup by options.Timeout, and a whole request by replyTimeout.
func (c *Client) deriveClient(replyTimeout time.Duration) *Client {
	options := c.options
	transport := &http.Transport{
		TLSClientConfig:       options.TLSConfig,
		TLSHandshakeTimeout:   options.Timeout,
		ResponseHeaderTimeout: replyTimeout,
		DialContext:           (&net.Dialer{Timeout: options.Timeout}).DialContext,
		IdleConnTimeout:       30 * time.Second, // Below the server's idle timeout.
		MaxIdleConnsPerHost:   8,
		DisableCompression:    true,
	}
	httpClient := &http.Client{Transport: transport, CheckRedirect: checkRedirect}
	return &Client{baseURL: c.baseURL, options: options, replyTimeout: replyTimeout, httpClient: httpClient, lastInstance: c.lastInstance}
}

// checkRedirect follows no redirect that turns a write into a GET, whose reply would pass for that of the write.
func checkRedirect(next *http.Request, earlier []*http.Request) error {
	const maxRedirectCount = 10
	if next.Method == earlier[0].Method && len(earlier) < maxRedirectCount {
		return nil
	}
	message := fmt.Sprintf("%s was not executed, but redirected to %s; use that address", earlier[0].Method, next.URL.Redacted())
	return &Error{StatusCode: next.Response.StatusCode, Message: message}
}

// Close releases the idle connections.
func (c *Client) Close() {
	c.httpClient.CloseIdleConnections()
	if c.commandClient != nil {
		c.commandClient.Close()
	}
}

// SetProposal replaces the proposal of this client's token for slotCount slots from the next cut-off.
// After an error that wraps ErrOutcomeUnknown the proposal can be in force, but a crash can lose it: repeat the call.
func (c *Client) SetProposal(ctx context.Context, kilowatts, slotCount int64) (ProposalRange, error) {
	body, err := json.Marshal(Proposal{SetpointKilowatts: kilowatts, SlotCount: slotCount})
	if err != nil {
		return ProposalRange{}, err
	}
	return sendCommand[ProposalRange](ctx, c, http.MethodPut, "/v1/proposal", body, http.Header{})
}

// WithdrawProposal withdraws the proposal of this client's token from the next cut-off. Its errors are those of SetProposal.
func (c *Client) WithdrawProposal(ctx context.Context) (Withdrawal, error) {
	return sendCommand[Withdrawal](ctx, c, http.MethodDelete, "/v1/proposal", nil, http.Header{})
}

// GetStatus returns the controller's state.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return requestJSON[Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// GetOutput returns the controller's output. Unlike the status, its size does not depend on the cluster.
func (c *Client) GetOutput(ctx context.Context) (OutputState, error) {
	return requestJSON[OutputState](ctx, c, http.MethodGet, "/v1/output", nil)
}

// GetCluster returns the controller's view of the cluster.
func (c *Client) GetCluster(ctx context.Context) (Cluster, error) {
	return requestJSON[Cluster](ctx, c, http.MethodGet, "/v1/cluster", nil)
}

// GetSlot returns the record of a slot. Past retention, the error is an *Error with StatusCode 410.
func (c *Client) GetSlot(ctx context.Context, slot int64) (Slot, error) {
	return requestJSON[Slot](ctx, c, http.MethodGet, fmt.Sprintf("/v1/slots/%d", slot), nil)
}

// ListSlots returns the slots from first to last, inclusive and at most MaxRangeSlots,
// without those past retention. If all are past retention, it fails as GetSlot does.
func (c *Client) ListSlots(ctx context.Context, first, last int64) ([]Slot, error) {
	reply, err := requestJSON[SlotRange](ctx, c, http.MethodGet, fmt.Sprintf("/v1/slots?from=%d&to=%d", first, last), nil)
	return reply.Slots, err
}

func requestJSON[Reply any](ctx context.Context, c *Client, method, path string, body []byte) (Reply, error) {
	return requestJSONWithHeader[Reply](ctx, c, method, path, body, http.Header{})
}

func requestJSONWithHeader[Reply any](ctx context.Context, c *Client, method, path string, body []byte, header http.Header) (Reply, error) {
	header.Set("Content-Type", "application/json")
	ctx, cancel := context.WithTimeout(ctx, c.replyTimeout)
	defer cancel()
	var reply Reply
	response, err := c.sendRequest(ctx, method, path, body, header)
	if err != nil {
		return reply, err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes+1))
	if len(content) > maxReplyBytes {
		err = fmt.Errorf("the body exceeds the limit of %d bytes", maxReplyBytes)
	} else if err == nil {
		err = json.Unmarshal(content, &reply)
	}
	if err != nil {
		return reply, fmt.Errorf("read reply of %s %s: %w", method, path, err)
	}
	return reply, nil
}

// sendRequest returns a response with status 200, whose body the caller closes, or an error.
func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte, header http.Header) (*http.Response, error) {
	var connection atomic.Value
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		connection.Store(FormatConnection(info.Conn.LocalAddr().String(), info.Conn.RemoteAddr().String()))
	}})
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	if c.options.Token != "" {
		header.Set("Authorization", "Bearer "+c.options.Token)
	}
	if c.options.ControllerIdentity != "" {
		header.Set(ControllerHeader, c.options.ControllerIdentity)
	}
	previousInstance, _ := c.lastInstance.Load().(string)
	response, isResent, err := c.sendToInstance(request, previousInstance)
	if err != nil {
		return nil, err
	}
	instance := response.Header.Get(InstanceHeader)
	if instance != "" {
		c.lastInstance.Store(instance)
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer func() { _ = response.Body.Close() }()
	replyError := &Error{StatusCode: response.StatusCode}
	content, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	if json.Unmarshal(content, replyError) != nil || replyError.Message == "" {
		replyError.Message = fmt.Sprintf("%q", bytes.TrimSpace(content))
	}
	isUnavailable, serverConnection := response.StatusCode == http.StatusServiceUnavailable, response.Header.Get(ConnectionHeader)
	switch {
	case method == http.MethodGet:
	case isUnavailable && instance == "":
		return nil, fmt.Errorf("%w, %w", replyError, errProxyReply)
	case !isUnavailable && response.StatusCode >= http.StatusInternalServerError:
	case instance == "" && !isResent && response.StatusCode != http.StatusConflict:
		// A proxy has refused the request, or a controller has refused its token.
	case isResent || previousInstance != "" && instance != previousInstance:
		return nil, fmt.Errorf("%w, %w", replyError, errOtherInstance)
	case previousInstance == "" && serverConnection != "" && serverConnection != connection.Load():
		return nil, fmt.Errorf("%w, %w", replyError, errIndirectReply)
	}
	return nil, replyError
}

// sendToInstance restricts a write to the process instance, so that a refusal by that process covers each copy that a proxy sends.
// If another process answers, it resends the write without the restriction.
func (c *Client) sendToInstance(request *http.Request, instance string) (response *http.Response, isResent bool, err error) {
	if instance != "" && request.Header.Get(RequestIDHeader) != "" {
		restricted := request.Clone(request.Context())
		restricted.Header.Set(InstanceHeader, instance)
		if response, err = c.httpClient.Do(restricted); err != nil || response.StatusCode != http.StatusPreconditionFailed {
			return response, false, err
		}
		// Reading the body keeps the connection, whose handshakes would otherwise count toward the command's expiry.
		_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxErrorBytes))
		_ = response.Body.Close()
		if request.Body, err = request.GetBody(); err != nil {
			return nil, false, err
		}
		isResent = true
	}
	response, err = c.httpClient.Do(request)
	return response, isResent, err
}
