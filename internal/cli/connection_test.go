package cli

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func TestTimeoutBlamesTheFlagsOnlyIfNoNodeAnswers(t *testing.T) {
	expiredContext, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	for lastErr, expectedRemedy := range map[errcode.Code]string{errcode.NotLeader: "start a majority of the masters", errcode.Unreachable: "check --endpoints"} {
		err := fmt.Errorf("%w: %w", errcode.Unavailable.Errorf("no leading master"), lastErr)
		assert.ErrorContains(t, new(connectionFlags).explainError(expiredContext, err), expectedRemedy)
	}
}
