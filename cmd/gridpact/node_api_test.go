package main

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/mistral-grid/gridpact/client"
	"github.com/mistral-grid/gridpact/internal/api/apitest"
	"github.com/mistral-grid/gridpact/internal/backend"
	"github.com/mistral-grid/gridpact/internal/protocol/model"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func (c fakeController) configureAddress(address net.Addr) {
	c.UpdateConfiguration(func(configuration *backend.Configuration) {
		content := *configuration.Content
		content.Controllers = slices.Clone(content.Controllers)
		content.Controllers[configuration.ID].Address = address.(*net.TCPAddr).AddrPort()
		configuration.Content = &content
	})
	c.Publish(model.Instant{}, []model.Event{{Kind: model.EventConfigurationChanged}})
}

func TestAPIFollowsItsPortAndKeepsOneSetOfTokens(t *testing.T) {
	credentials := apitest.WriteCredentials(t)
	controller := startFakeController(t, credentials)
	firstAddress := controller.server.GetAddress()
	waitForAddress := func(expected net.Addr) {
		testutil.WaitUntil(t, 30*time.Second, "the API listens on "+expected.String(), func() bool { return controller.server.GetAddress().String() == expected.String() })
	}
	connected, err := client.New(firstAddress.String(), client.Options{Token: apitest.Token, TLSConfig: &tls.Config{RootCAs: credentials.Roots}})
	testutil.RequireNoError(t, err)
	defer connected.Close()
	_, err = connected.GetStatus(t.Context())
	testutil.RequireNoError(t, err)

	occupant, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	controller.configureAddress(occupant.Addr())
	logReader, logWriter := io.Pipe()
	go followPort(t.Context(), controller.server, firstAddress.(*net.TCPAddr).AddrPort().Port(), controller, slog.New(slog.NewTextHandler(logWriter, nil)))
	// The first log entry is that of the failed bind.
	_, _ = logReader.Read(make([]byte, 1))
	_, _ = logReader.Close(), occupant.Close()
	waitForAddress(occupant.Addr())

	testutil.RequireNoError(t, os.WriteFile(credentials.TokenFile, []byte("another-"+apitest.Token), 0o600))
	testutil.RequireNoError(t, controller.server.Reload())
	if _, err := connected.GetStatus(t.Context()); !client.HasStatusCode(err, http.StatusUnauthorized) {
		t.Errorf("error=%v on the connection to the first port, expected status 401", err)
	}
	controller.configureAddress(firstAddress)
	waitForAddress(firstAddress)
}
