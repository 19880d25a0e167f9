package tokens

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

const secret = "secret-0123456789"

var errorsByInvalidFile = map[string]string{
	"":                                  "no token found",
	"# a comment\n":                     "no token found",
	"#" + secret:                        "no token found",
	strings.Repeat("#", 40) + "\n":      "no token found",
	"secret":                            "16 to 512",
	secret + "é":                        "16 to 512",
	secret + "\nb read " + secret + "x": "line 1: field count=1",
	"\na read " + secret + " # text":    "line 2: field count=5",
	"a " + secret + " read":             "unknown role",
	"a read sha256 " + secret:           "invalid digest",
	"a read sha256 00":                  "invalid digest",
	"a read sha256":                     "16 to 512",
	"a Admin " + secret:                 "unknown role",
	"a\x1b read " + secret:              "invalid name",
	"a read " + secret + "\na admin " + secret + "x": "line 2: the name or the token repeats",
	"a read " + secret + "\nb admin " + secret:       "line 2: the name or the token repeats",
}

func TestInvalidFileIsRefusedWithoutQuotingIt(t *testing.T) {
	for content, substring := range errorsByInvalidFile {
		if _, err := parseFile(content); err == nil || !strings.Contains(err.Error(), substring) || strings.Contains(err.Error(), "secret") {
			t.Errorf("content=%q: error=%v, expected one with %q and without the token", content, err, substring)
		}
	}
	var content strings.Builder
	for index := range maxTokenCount + 1 {
		fmt.Fprintf(&content, "n%d read %s%d\n", index, secret, index)
	}
	if _, err := parseFile(content.String()); err == nil || !strings.Contains(err.Error(), "line 257: the file exceeds") {
		t.Errorf("error=%v, expected the limit at line 257", err)
	}
}

func TestSingleTokenCanProposeButIsNoAdmin(t *testing.T) {
	for _, expected := range []string{secret, secret + "#"} {
		set, err := parseFile("\ufeff" + expected + "\r\n")
		if token, found := set.FindBySecret(expected); err != nil || !found || token.Name != DefaultName || token.Role != RolePropose {
			t.Errorf("secret=%q: token=%+v error=%v, expected the default name and the role propose", expected, token, err)
		}
	}
}

func TestNamedTokens(t *testing.T) {
	set, err := parseFile("#################### rule\r\nprometheus read " + secret + "1\r\n\r\n  alice\tadmin  " + secret + "2\r\n")
	if err != nil {
		t.Fatal(err)
	}
	if token, _ := set.FindBySecret(secret + "2"); token.Name != "alice" || token.Role != RoleAdmin {
		t.Errorf("token=%+v, expected alice as admin", token)
	}
	for _, wrongSecret := range []string{"", secret, "####################"} {
		if token, found := set.FindBySecret(wrongSecret); found {
			t.Errorf("secret=%q matches %+v, expected no token", wrongSecret, token)
		}
	}
	if token, err := set.FindByName("prometheus"); err != nil || token.Secret != secret+"1" || token.Role != RoleRead {
		t.Errorf("token=%+v error=%v, expected the first token", token, err)
	}
	if _, err := set.FindByName(""); err == nil || !strings.Contains(err.Error(), "prometheus, alice") {
		t.Errorf("error=%v, expected the list of names", err)
	}
}

func TestHashedTokenMatchesOnlyItsSecret(t *testing.T) {
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte(secret)))
	set, err := parseFile(fmt.Sprintf("alice admin sha256 %s\nempty admin sha256 %x", digest, sha256.Sum256(nil)))
	if token, _ := set.FindBySecret(secret); err != nil || token.Name != "alice" || token.Role != RoleAdmin {
		t.Errorf("token=%+v error=%v, expected alice as admin", token, err)
	}
	for _, wrongSecret := range []string{digest, ""} {
		if token, found := set.FindBySecret(wrongSecret); found {
			t.Errorf("secret=%q matches %+v, expected no token", wrongSecret, token)
		}
	}
}

func FuzzParseFile(f *testing.F) {
	f.Add("a read sha256 " + strings.Repeat("0f", sha256.Size))
	f.Add("a read " + secret + "\n# text\nb admin " + secret + "x")
	for content := range errorsByInvalidFile {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		set, err := parseFile(content)
		if err != nil {
			return
		}
		for _, token := range set {
			if hashed, err := parseFile(token.FormatHashedLine()); err != nil || hashed[0] != (Token{Name: token.Name, Role: token.Role, digest: token.digest}) {
				t.Fatalf("content=%q: hashed=%+v error=%v, expected %+v without its secret", content, hashed, err, token)
			}
			if token.Secret == "" {
				continue
			}
			if match, _ := set.FindBySecret(token.Secret); match != token || len(token.Secret) < minSecretLength || !strings.Contains(content, token.Secret) {
				t.Fatalf("content=%q: token=%+v matches %+v, expected itself and a secret from the file", content, token, match)
			}
		}
	})
}
