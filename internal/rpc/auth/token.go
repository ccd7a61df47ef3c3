package auth

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	keyIDHeader = "kid"
	// MaxUnverifiedTokenSize is about twice the size of an issued token. A longer one is parsed only if its signature is valid, because
	// nested JSON grows the stack of its connection by 100 times its size.
	MaxUnverifiedTokenSize = 512
)

var (
	errExpiredToken = errcode.Unauthorized.Errorf("the token has expired")
	errInvalidToken = errcode.Unauthorized.Errorf("the token is malformed or was not signed by a key of this cluster")
)

type tokenClaims struct {
	jwt.RegisteredClaims
	Scope string `json:"scope"`
	// Authority is the Fingerprint of the signing key's CA.
	Authority []byte `json:"ca"`
	// Cluster is zero in a token for every cluster that has the signing key.
	Cluster clustermap.ClusterID `json:"cluster,omitzero"`
}

// Credential is a verified token or node proof.
type Credential struct {
	scope Scope
	keyID string
	// expiry is zero for a node.
	expiry time.Time
	// cluster is zero unless the token is restricted to one.
	cluster clustermap.ClusterID
}

// IsRestricted reports whether c is valid in only one cluster.
func (c Credential) IsRestricted() bool { return c.cluster != 0 }

// CheckCluster fails if c is restricted to another cluster than a nonzero cluster.
func (c Credential) CheckCluster(cluster clustermap.ClusterID) error {
	if c.cluster != 0 && cluster != 0 && c.cluster != cluster {
		return errcode.Unauthorized.Errorf("the token is for cluster %s, not for cluster %s", c.cluster, cluster)
	}
	return nil
}

// IssueToken returns a bearer token that grants scope until lifetime has passed. A nonzero cluster restricts it to that cluster.
func (k *Keyring) IssueToken(cluster clustermap.ClusterID, scope Scope, lifetime time.Duration) (string, error) {
	if _, err := ParseScope(string(scope)); err != nil {
		return "", err
	}
	if lifetime <= 0 {
		return "", errcode.InvalidArgument.Errorf("token lifetime %s is not positive", lifetime)
	}
	key := k.getKeys()[0]
	claims := tokenClaims{Scope: string(scope), Authority: key.authority.fingerprint[:], Cluster: cluster}
	claims.ExpiresAt = jwt.NewNumericDate(time.Now().Add(lifetime))
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, claims)
	token.Header[keyIDHeader] = key.id
	return token.SignedString(key.secret)
}

// readClaims does not verify token. The claims of a malformed one are zero.
func readClaims(token string) (claims tokenClaims) {
	if _, _, err := jwt.NewParser().ParseUnverified(strings.TrimSpace(token), &claims); err != nil {
		return tokenClaims{}
	}
	return claims
}

// ReadFingerprint returns the CA that token names, by which its holder authenticates the nodes.
func ReadFingerprint(token string) (_ Fingerprint, found bool) {
	if authority := readClaims(token).Authority; len(authority) == len(Fingerprint{}) {
		return Fingerprint(authority), true
	}
	return Fingerprint{}, false
}

// ReadCluster returns the cluster that token names, or zero.
func ReadCluster(token string) clustermap.ClusterID { return readClaims(token).Cluster }

// CheckTokenCluster fails if token names another cluster than a nonzero cluster. It does not verify token.
func CheckTokenCluster(token string, cluster clustermap.ClusterID) error {
	return Credential{cluster: ReadCluster(token)}.CheckCluster(cluster)
}

// ReadExpiry returns the time at which token claims to expire, or the zero time if it is malformed.
func ReadExpiry(token string) time.Time {
	if expiry := readClaims(token).ExpiresAt; expiry != nil {
		return expiry.Time
	}
	return time.Time{}
}

func (k *Keyring) hasValidSignature(token string) bool {
	end := strings.LastIndexByte(token, '.')
	signature, err := jwt.NewParser().DecodeSegment(token[end+1:])
	return end >= 0 && err == nil &&
		slices.ContainsFunc(k.getKeys(), func(key clusterKey) bool {
			return jwt.SigningMethodHS256.Verify(token[:end], signature, key.secret) == nil
		})
}

// VerifyToken checks the signature and the expiry of token, and that it is valid in cluster. Its error never quotes the token.
func (k *Keyring) VerifyToken(token string, cluster clustermap.ClusterID) (Credential, error) {
	if len(token) > MaxUnverifiedTokenSize && !k.hasValidSignature(token) {
		return Credential{}, errInvalidToken
	}
	var claims tokenClaims
	var keyID string
	_, err := jwt.ParseWithClaims(token, &claims, func(parsed *jwt.Token) (any, error) {
		keyID, _ = parsed.Header[keyIDHeader].(string)
		if key, found := findKey(k.getKeys(), keyID); found {
			return key.secret, nil
		}
		return nil, errInvalidToken
	}, jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithExpirationRequired(), jwt.WithStrictDecoding())
	if errors.Is(err, jwt.ErrTokenExpired) {
		return Credential{}, errExpiredToken
	}
	scope, scopeErr := ParseScope(claims.Scope)
	if err != nil || scopeErr != nil {
		return Credential{}, errInvalidToken
	}
	credential := Credential{scope: scope, keyID: keyID, expiry: claims.ExpiresAt.Time, cluster: claims.Cluster}
	if err := credential.CheckCluster(cluster); err != nil {
		return Credential{}, err
	}
	return credential, nil
}

// Authorize checks that credential includes required and is still valid. It runs for every request,
// so expiry and key removal also apply to open connections.
func (k *Keyring) Authorize(credential Credential, required Scope) error {
	if !credential.expiry.IsZero() && !time.Now().Before(credential.expiry) {
		return errExpiredToken
	}
	if _, found := findKey(k.getKeys(), credential.keyID); !found {
		return errcode.Unauthorized.Errorf("cluster key %s was removed from the key file", credential.keyID)
	}
	if !credential.scope.Includes(required) {
		message := fmt.Sprintf("the operation needs scope %q, but the token has scope %q", required, credential.scope)
		return &errcode.Error{Code: errcode.Unauthorized, Reason: errcode.InsufficientScope, Message: message}
	}
	return nil
}
