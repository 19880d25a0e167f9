package config

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/mistral-grid/gridpact/internal/testutil"
)

func acceptsKey(keys Keys, key Key) bool {
	return keys.Signing == key || slices.ContainsFunc(keys.ListOtherKeys(), func(other []byte) bool { return bytes.Equal(other, key[:]) })
}

func TestConsecutiveRotationStepsAcceptEachOther(t *testing.T) {
	first := Keys{Signing: generateKey()}
	path := writeTemporaryFile(t, string(first.formatFile()))
	// An interrupted command has left its temporary file.
	testutil.RequireNoError(t, createFile(path+".new", nil, 0o600))
	before := first
	steps := []func(Keys) (Keys, error){Keys.AddNext, Keys.ActivateNext, Keys.RetirePrevious}
	for index, step := range steps {
		for otherIndex, otherStep := range steps {
			if _, err := otherStep(before); (err == nil) != (otherIndex == index) {
				t.Fatalf("step %d when step %d is due: error=%v", otherIndex, index, err)
			}
		}
		changed, _ := step(before)
		testutil.RequireNoError(t, ReplaceKeys(path, changed))
		after, err := LoadKeys(path)
		testutil.RequireNoError(t, err)
		if after != changed || !acceptsKey(before, after.Signing) || !acceptsKey(after, before.Signing) {
			t.Fatalf("step %d: keys %v and %v, expected mutual acceptance", index, before, after)
		}
		before = after
	}
	if acceptsKey(before, first.Signing) {
		t.Fatal("the retired key is still accepted")
	}
}

func TestKeyFileMustBePrivate(t *testing.T) {
	path := writeTemporaryFile(t, string(Keys{Signing: generateKey()}.formatFile()))
	testutil.RequireNoError(t, os.Chmod(path, 0o640))
	_, err := LoadKeys(path)
	requireErrorText(t, err, "mode=0640")
}

func TestErrorsAndFormattingHideKeys(t *testing.T) {
	key := generateKey()
	digits := hex.EncodeToString(key[:])
	texts := []string{fmt.Sprintf("%v %+v %x", key, Keys{Signing: key}, key)}
	for _, body := range []string{
		digits, "signing " + digits[:62], "signing " + digits + "zz", "next " + digits,
		"signing " + digits + "\nsigning " + digits, "signing " + digits + "\nnext " + digits + "\nprevious " + digits,
	} {
		for _, content := range []string{body, keyFileHeader + "\n" + body} {
			_, err := parseKeys([]byte(content))
			requireErrorText(t, err, "expected")
			texts = append(texts, err.Error())
		}
	}
	if text := strings.Join(texts, "\n"); strings.Contains(text, digits[:8]) {
		t.Fatalf("key material in:\n%s", text)
	}
}

func FuzzKeyFile(f *testing.F) {
	f.Add(Keys{Signing: Key{1}, Next: Key{2}}.formatFile())
	f.Fuzz(func(t *testing.T, content []byte) {
		if keys, err := parseKeys(content); err == nil {
			if reparsed, err := parseKeys(keys.formatFile()); err != nil || reparsed != keys {
				t.Fatalf("reparsed %v with error=%v, expected %v", reparsed, err, keys)
			}
		}
	})
}
