package wire

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"testing"
)

func FuzzHMACEqualsTheStandardLibrary(f *testing.F) {
	content := bytes.Repeat([]byte("0123456789a"), 128)
	lengths := []int{0, 1, 32, 55, 56, 63, 64, 65, 1400}
	for _, keyLength := range lengths {
		for _, messageLength := range lengths {
			f.Add(content[:keyLength], content[1:][:messageLength])
		}
	}
	f.Fuzz(func(t *testing.T, key, message []byte) {
		reference := hmac.New(sha256.New, key)
		reference.Write(message)
		if actual, expected := ComputeHMAC(key, message), Digest(reference.Sum(nil)); actual != expected {
			t.Fatalf("digest=%x, expected %x", actual, expected)
		}
	})
}
