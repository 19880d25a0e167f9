package sim

import (
	"testing"
)

func TestAuthenticatorRejectsOtherKeysConfigurationsAndMessages(t *testing.T) {
	signer, message := &checksumAuthenticator{}, []byte("message")
	tag := signer.Sign(0, message)
	if !signer.Verify(0, message, tag) || signer.Verify(0, []byte("massage"), tag) ||
		(&checksumAuthenticator{key: 1}).Verify(0, message, tag) || (&checksumAuthenticator{configuration: 1}).Verify(0, message, tag) {
		t.Error("expected the tag to verify only with the same key, configuration and message")
	}
}
