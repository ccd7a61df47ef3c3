package auth

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/test/stacksize"
)

var oldKey, newKey = strings.Repeat("0a", keySize), strings.Repeat("1b", keySize)

func loadKeys(t *testing.T, contents string) (*Keyring, error) {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(path, []byte(contents), keyFileMode))
	return LoadKeyring(path)
}

func issueCredential(t *testing.T, keys *Keyring) (string, Credential) {
	token, err := keys.IssueToken(0, ScopeWrite, time.Hour)
	require.NoError(t, err)
	credential, err := keys.VerifyToken(token, 0)
	require.NoError(t, err)
	return token, credential
}

func TestGenerateKeyFileIsPrivateAndNeverOverwrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, GenerateKeyFile(path))
	expected, err := readKeyFile(path, nil)
	require.NoError(t, err)
	require.ErrorIs(t, GenerateKeyFile(path), os.ErrExist)
	actual, err := readKeyFile(path, nil)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}

func TestKeyFileParsing(t *testing.T) {
	keys, err := loadKeys(t, "\ufeff "+strings.ToUpper(oldKey)+" \r\n\r\n\t"+newKey)
	require.NoError(t, err)
	require.Len(t, keys.getKeys(), 2)
	_, err = loadKeys(t, "\n")
	require.ErrorContains(t, err, "no key")
	_, err = loadKeys(t, oldKey+"\n"+newKey[2:])
	require.ErrorContains(t, err, "line 2")
	require.NotContains(t, err.Error(), newKey[2:])
}

func TestScopeInclusion(t *testing.T) {
	all := []Scope{ScopePublic, ScopeRead, ScopeWrite, ScopeShards, ScopeAdmin, ScopeNode}
	for held, included := range map[Scope][]Scope{
		"": all[:1], ScopeRead: all[:2], ScopeWrite: all[:3], ScopeShards: {ScopePublic, ScopeRead, ScopeShards}, ScopeAdmin: all[:5], ScopeNode: all,
	} {
		for _, required := range all {
			require.Equal(t, slices.Contains(included, required), held.Includes(required), "%q includes %q", held, required)
		}
	}
	scope, err := ParseScope(" Admin\r\n")
	require.NoError(t, err)
	require.Equal(t, ScopeAdmin, scope)
}

func TestInvalidTokensAreRejected(t *testing.T) {
	keys, err := loadKeys(t, oldKey)
	require.NoError(t, err)
	key, expiry := keys.getKeys()[0], time.Now().Add(time.Hour).Unix()
	verifyClaims := func(method jwt.SigningMethod, secret any, claims jwt.MapClaims) error {
		token := jwt.NewWithClaims(method, claims)
		token.Header[keyIDHeader] = key.id
		text, err := token.SignedString(secret)
		require.NoError(t, err)
		_, err = keys.VerifyToken(text, 0)
		return err
	}
	validClaims := jwt.MapClaims{"scope": "admin", "exp": expiry}
	require.NoError(t, verifyClaims(jwt.SigningMethodHS256, key.secret, validClaims))
	for name, err := range map[string]error{
		"unsigned":   verifyClaims(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, validClaims),
		"other key":  verifyClaims(jwt.SigningMethodHS256, []byte(newKey), validClaims),
		"no expiry":  verifyClaims(jwt.SigningMethodHS256, key.secret, jwt.MapClaims{"scope": "admin"}),
		"node scope": verifyClaims(jwt.SigningMethodHS256, key.secret, jwt.MapClaims{"scope": "node", "exp": expiry}),
	} {
		require.ErrorIs(t, err, errcode.Unauthorized, name)
	}
	_, err = keys.IssueToken(0, ScopeNode, time.Hour)
	require.ErrorIs(t, err, errcode.InvalidArgument)
}

func TestExpiryAppliesToVerifiedCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys, err := loadKeys(t, oldKey)
		require.NoError(t, err)
		token, credential := issueCredential(t, keys)
		require.NoError(t, keys.Authorize(credential, ScopeWrite))
		require.ErrorIs(t, keys.Authorize(credential, ScopeAdmin), errcode.InsufficientScope)
		require.ErrorIs(t, keys.Authorize(credential, ScopeAdmin), errcode.Unauthorized)
		time.Sleep(time.Hour)
		require.ErrorIs(t, keys.Authorize(credential, ScopeWrite), errExpiredToken)
		require.ErrorIs(t, keys.Authorize(credential, ScopeAdmin), errExpiredToken)
		_, err = keys.VerifyToken(token, 0)
		require.ErrorIs(t, err, errExpiredToken)
	})
}

func TestKeyRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys, err := loadKeys(t, oldKey)
		require.NoError(t, err)
		rewriteKeys := func(contents string) {
			require.NoError(t, os.WriteFile(keys.path, []byte(contents), keyFileMode))
			time.Sleep(reloadInterval)
		}
		_, oldCredential := issueCredential(t, keys)
		challenge := &Challenge{ServerNonce: Nonce{1}}
		oldProof := challenge.computeProof(roleClient, keys.getKeys()[0].secret)
		for _, contents := range []string{"", oldKey + "\n" + newKey, newKey + "\n" + oldKey} {
			rewriteKeys(contents)
			require.NoError(t, keys.Authorize(oldCredential, ScopeWrite))
			_, _, err = keys.ProveAsServer(challenge, oldProof)
			require.NoError(t, err)
		}
		_, newCredential := issueCredential(t, keys)
		rewriteKeys(newKey)
		require.NoError(t, keys.Authorize(newCredential, ScopeWrite))
		require.ErrorIs(t, keys.Authorize(oldCredential, ScopeWrite), errcode.Unauthorized)
	})
}

func TestProofCoversTheWholeChallenge(t *testing.T) {
	keys, err := loadKeys(t, oldKey)
	require.NoError(t, err)
	proof := new(Challenge).computeProof(roleClient, keys.getKeys()[0].secret)
	for _, other := range []*Challenge{{ClientNonce: Nonce{1}}, {ServerNonce: Nonce{1}}, {ChannelBinding: []byte{1}}} {
		_, _, err = keys.ProveAsServer(other, proof)
		require.ErrorIs(t, err, errcode.Unauthorized)
	}
}

func TestLongTokenIsParsedOnlyIfItIsSigned(t *testing.T) {
	keys, err := loadKeys(t, newKey+"\n"+oldKey)
	require.NoError(t, err)
	nested := base64.RawURLEncoding.EncodeToString([]byte(`{"a":`+strings.Repeat("[", 5000)+strings.Repeat("]", 5000)+"}")) + ".e30.AAAA"
	require.Less(t, stacksize.MeasureCall(func() { _, err = keys.VerifyToken(nested, 0) }), 64<<10)
	require.ErrorIs(t, err, errcode.Unauthorized)

	key, claims := keys.getKeys()[1], tokenClaims{Scope: string(ScopeRead)}
	claims.Subject, claims.ExpiresAt = strings.Repeat("a", MaxUnverifiedTokenSize), jwt.NewNumericDate(time.Now().Add(time.Hour))
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, claims)
	token.Header[keyIDHeader] = key.id
	signed, err := token.SignedString(key.secret)
	require.NoError(t, err)
	_, err = keys.VerifyToken(signed, 0)
	require.NoError(t, err)
}
