package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/api/apitest"
	"github.com/mistral-grid/gridpact/internal/testutil"
)

func TestHashedTokenFileAcceptsTokenButCannotSendRequest(t *testing.T) {
	credentials, clientFile := apitest.WriteCredentials(t), apitest.WriteCredentials(t).TokenFile
	hashed := runCommand(t, "hash-tokens "+clientFile, 0, "default propose sha256 ")
	testutil.RequireEqual(t, "output has the token", strings.Contains(hashed, apitest.Token), false)
	testutil.RequireNoError(t, os.WriteFile(credentials.TokenFile, []byte(hashed), 0o600))
	propose := fmt.Sprintf("propose 1 %s --ca-file %s --token-file ", startFakeController(t, credentials).address, credentials.CertificateFile)
	runCommand(t, propose+clientFile, 0)
	runCommand(t, propose+credentials.TokenFile, exitUsage, "only digests")
	runCommand(t, "hash-tokens "+clientFile+" "+credentials.TokenFile, exitUsage, "repeats")
}
