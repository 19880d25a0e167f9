package sim

import (
	"testing"
)

func TestAuthenticatorRejectsOtherKeysConfigurationsAndMessages(t *testing.T) {
	signer, message := &checksumAuthenticator{}, []byte("message")
	tag := signer.Sign(message)
	if !signer.Verify(message, tag) || signer.Verify([]byte("massage"), tag) ||
		(&checksumAuthenticator{key: 1}).Verify(message, tag) || (&checksumAuthenticator{configuration: 1}).Verify(message, tag) {
		t.Error("expected the tag to verify only with the same key, configuration and message")
	}
}
