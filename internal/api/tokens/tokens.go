// Package tokens reads the file of API tokens.
//
// The file holds either one token, or lines of the forms "NAME ROLE TOKEN" and "NAME ROLE sha256 DIGEST", with
// comment lines that start with "#". A token is random, so its digest needs neither a salt nor a slow hash function.
package tokens

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/mistral-grid/gridpact/internal/config"
)

// Role is what a token permits. Each role includes the lower ones.
type Role int

// Roles in ascending order.
const (
	RoleRead Role = iota
	RolePropose
	RoleAdmin
)

var roleNames = []string{"read", "propose", "admin"}

func (r Role) String() string { return roleNames[r] }

// DefaultName is the name of the token in a file that holds nothing else. Its role is RolePropose.
const DefaultName = "default"

const (
	minSecretLength, maxSecretLength = 16, 512
	digestKeyword                    = "sha256"
	maxNameLength                    = 64
	maxTokenCount                    = 256
	secretRule                       = "16 to 512 printable ASCII characters without spaces, such as the output of: openssl rand -hex 32"
)

// Token is one entry of the file.
type Token struct {
	Name string
	Role Role
	// Secret is empty if the file has only the digest.
	Secret string
	// digest is compared instead of Secret, which hides the length too.
	digest [sha256.Size]byte
}

// Set holds at least one token. Names and secrets are unique.
type Set []Token

// ReadFile reads a private token file. An error never quotes the content, because any field can be a misplaced secret.
func ReadFile(path string) (Set, error) {
	content, err := config.ReadPrivateFile(path)
	if err != nil {
		return nil, fmt.Errorf("token file: %w", err)
	}
	set, err := parseFile(string(content))
	if err != nil {
		return nil, fmt.Errorf("token file %s: %w", path, err)
	}
	return set, nil
}

func parseFile(content string) (Set, error) {
	content = strings.TrimPrefix(content, "\ufeff")
	if fields := strings.Fields(content); len(fields) == 1 && !strings.HasPrefix(fields[0], "#") {
		token, err := parseToken([]string{DefaultName, RolePropose.String(), fields[0]})
		return Set{token}, err
	}
	var set Set
	for index, line := range strings.Split(content, "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		token, err := parseToken(fields)
		if err == nil {
			err = set.CheckAddition(token)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		set = append(set, token)
	}
	if len(set) == 0 {
		return nil, errors.New("no token found, expected lines of the form NAME ROLE TOKEN, or one token of " + secretRule)
	}
	return set, nil
}

func parseToken(fields []string) (Token, error) {
	isHashed := len(fields) == 4 && fields[2] == digestKeyword
	if len(fields) != 3 && !isHashed {
		return Token{}, fmt.Errorf("field count=%d, expected NAME ROLE TOKEN or NAME ROLE sha256 DIGEST; a token without a name must be the only content of the file", len(fields))
	}
	name, role, secret := fields[0], slices.Index(roleNames, fields[1]), fields[2]
	switch {
	case len(name) > maxNameLength || !isPrintableASCII(name):
		return Token{}, fmt.Errorf("invalid name, expected 1 to %d printable ASCII characters", maxNameLength)
	case role < 0:
		return Token{}, errors.New("unknown role in the second field, expected read, propose or admin")
	case isHashed:
		digest, err := hex.DecodeString(fields[3])
		if err != nil || len(digest) != sha256.Size {
			return Token{}, errors.New("invalid digest, expected 64 hexadecimal digits")
		}
		return Token{Name: name, Role: Role(role), digest: [sha256.Size]byte(digest)}, nil
	case !isValidSecret(secret):
		return Token{}, errors.New("invalid token, expected " + secretRule)
	}
	return Token{Name: name, Role: Role(role), Secret: secret, digest: sha256.Sum256([]byte(secret))}, nil
}

// FormatHashedLine returns the line with which a controller accepts the token without storing it.
func (t Token) FormatHashedLine() string {
	return fmt.Sprintf("%s %v %s %x", t.Name, t.Role, digestKeyword, t.digest)
}

func isValidSecret(secret string) bool {
	return len(secret) >= minSecretLength && len(secret) <= maxSecretLength && isPrintableASCII(secret)
}

func isPrintableASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character < '!' || character > '~' })
}

// CheckAddition returns an error if the set with token added would be invalid.
func (s Set) CheckAddition(token Token) error {
	if len(s) == maxTokenCount {
		return fmt.Errorf("the file exceeds the limit of %d tokens", maxTokenCount)
	}
	if slices.ContainsFunc(s, func(other Token) bool { return other.Name == token.Name || other.digest == token.digest }) {
		return errors.New("the name or the token repeats an earlier line")
	}
	return nil
}

// FindBySecret compares in constant time. An invalid secret, such as the empty one, does not match even its own digest.
func (s Set) FindBySecret(secret string) (match Token, found bool) {
	if !isValidSecret(secret) {
		return Token{}, false
	}
	digest := sha256.Sum256([]byte(secret))
	for index := range s {
		if subtle.ConstantTimeCompare(digest[:], s[index].digest[:]) == 1 {
			match, found = s[index], true
		}
	}
	return match, found
}

// ListClearTokens returns the tokens that have a Secret.
func (s Set) ListClearTokens() []Token {
	return slices.DeleteFunc(slices.Clone(s), func(token Token) bool { return token.Secret == "" })
}

// FindByName returns the only token of the set if name is empty.
func (s Set) FindByName(name string) (Token, error) {
	var names []string
	for _, token := range s {
		if token.Name == name || name == "" && len(s) == 1 {
			return token, nil
		}
		names = append(names, token.Name)
	}
	return Token{}, fmt.Errorf("name=%q, expected one of: %s", name, strings.Join(names, ", "))
}
