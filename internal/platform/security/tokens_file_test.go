package security

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentChangesOfATokensFileAllTakeEffect(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.json")
	const changeCount = 16
	requireTokenCount := func(expected int, change func(name string) error) {
		var changes errgroup.Group
		for index := range changeCount {
			changes.Go(func() error { return change(fmt.Sprint(index)) })
		}
		require.NoError(t, changes.Wait())
		tokens, err := ListTokens(path)
		require.NoError(t, err)
		require.Len(t, tokens, expected)
	}
	requireTokenCount(changeCount, func(name string) error {
		_, err := CreateToken(path, name, []Scope{ScopeRead})
		return err
	})
	requireTokenCount(0, func(name string) error { return RevokeToken(path, name) })
}
