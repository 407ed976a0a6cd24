package backends_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/backends"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

func TestMemoryConforms(t *testing.T) { runConformanceSuite(t, memory.New()) }

func TestDirectoryConforms(t *testing.T) {
	runConformanceSuite(t, openStore(t, "file://"+t.TempDir()+"/new/objects"))
}

func openStore(t *testing.T, storeURL string) objectstore.Store {
	t.Helper()
	store, err := backends.Open(t.Context(), storeURL)
	require.NoError(t, err)
	return store
}

// listNames returns the names with prefix in ascending order.
func listNames(t *testing.T, store objectstore.Store, prefix string) []string {
	t.Helper()
	var names []string
	for info, err := range store.List(t.Context(), prefix) {
		require.NoError(t, err)
		names = append(names, info.Name)
	}
	slices.Sort(names)
	return names
}

func runConformanceSuite(t *testing.T, store objectstore.Store) {
	for name, check := range map[string]func(*testing.T, objectstore.Store){
		"ReadAtReturnsExactRanges":         checkRanges,
		"PutReplacesAtomically":            checkReplacement,
		"PutIfAbsentHasOneWinner":          checkConditionalPut,
		"ListHasAnObjectOrItsSuccessor":    checkListingOfReplacements,
		"ListFiltersByPrefix":              checkPrefixes,
		"ListAndDeleteSpanPages":           checkPaging,
		"PutSurvivesDeletionOfSiblings":    checkConcurrentDeletion,
		"InvalidNamesAreRejected":          checkInvalidNames,
		"CanceledContextFailsEveryRequest": checkCancellation,
	} {
		t.Run(name, func(t *testing.T) {
			check(t, store)
			require.NoError(t, store.Delete(t.Context(), listNames(t, store, "")))
			if actual := listNames(t, store, ""); len(actual) > 0 {
				t.Fatalf("objects %q remain after all were deleted", actual)
			}
		})
	}
}

func checkRanges(t *testing.T, store objectstore.Store) {
	const size, name = 20 << 20, "journal/a b+c%2F&é-0"
	expected := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	input := bytes.Clone(expected)
	require.NoError(t, store.Put(t.Context(), name, input))
	require.NoError(t, store.Put(t.Context(), "journal/empty", nil))
	clear(input)
	for _, span := range [][2]int{{0, size}, {0, 1}, {size - 1, 1}, {12345, 9 << 20}, {0, 1}} {
		actual, err := store.ReadAt(t.Context(), name, int64(span[0]), span[1])
		if err != nil || !bytes.Equal(actual, expected[span[0]:][:span[1]]) {
			t.Fatalf("ReadAt(offset=%d, length=%d) returned other bytes, with error %v", span[0], span[1], err)
		}
		clear(actual)
	}
	for _, read := range []struct {
		name           string
		offset, length int
		expected       error
	}{
		{name, size - 1, 2, objectstore.ErrOutOfRange},
		{name, size, 1, objectstore.ErrOutOfRange},
		{name, 0, size + 1, objectstore.ErrOutOfRange},
		{name, -1, 1, objectstore.ErrOutOfRange},
		{name, 0, 0, objectstore.ErrOutOfRange},
		{"journal/empty", 0, 1, objectstore.ErrOutOfRange},
		{"journal/missing", 0, 1, objectstore.ErrNotFound},
		{"missing/missing", 0, 1, objectstore.ErrNotFound},
	} {
		if _, actual := store.ReadAt(t.Context(), read.name, int64(read.offset), read.length); !errors.Is(actual, read.expected) {
			t.Errorf("ReadAt(%q, offset=%d, length=%d) returned %v, expected %v", read.name, read.offset, read.length, actual, read.expected)
		}
	}
	if actual, expected := listNames(t, store, ""), []string{name, "journal/empty"}; !slices.Equal(actual, expected) {
		t.Errorf("List returned %q, expected %q", actual, expected)
	}
}

func checkReplacement(t *testing.T, store objectstore.Store) {
	const size, lastVersion = 100_000, 20
	require.NoError(t, store.Put(t.Context(), "a/b", make([]byte, size)))
	var group errgroup.Group
	group.Go(func() error {
		for version := byte(1); version <= lastVersion; version++ {
			if err := store.Put(t.Context(), "a/b", bytes.Repeat([]byte{version}, size)); err != nil {
				return err
			}
		}
		return nil
	})
	for range 50 {
		if data, err := store.ReadAt(t.Context(), "a/b", 0, size); err != nil || bytes.Count(data, data[:1]) != size {
			t.Errorf("ReadAt during a replacement returned mixed versions, or error %v", err)
		}
	}
	require.NoError(t, group.Wait())
	if actual, err := store.ReadAt(t.Context(), "a/b", 0, 1); err != nil || actual[0] != lastVersion {
		t.Errorf("ReadAt returned version %v with error %v, expected %d", actual, err, lastVersion)
	}
}

func checkConditionalPut(t *testing.T, store objectstore.Store) {
	require.NoError(t, objectstore.CheckConditionalPut(t.Context(), store, "probe"))
	const roundCount = 4 // SeaweedFS delays each concurrent put of a key by 1 s.
	for round := range roundCount {
		name, failures := fmt.Sprint("links/", round), make([]error, 3)
		var writers sync.WaitGroup
		for index := range failures {
			writers.Go(func() {
				failures[index] = store.PutIfAbsent(t.Context(), name, bytes.Repeat([]byte{byte(index)}, 10_000))
			})
		}
		writers.Wait()
		stored, err := store.ReadAt(t.Context(), name, 0, 10_000)
		require.NoError(t, err)
		for index, actual := range failures {
			if index == int(stored[0]) {
				require.NoError(t, actual)
			} else {
				require.ErrorIs(t, actual, objectstore.ErrExists)
			}
		}
	}
	require.Len(t, listNames(t, store, ""), roundCount)
	require.NoError(t, store.Delete(t.Context(), []string{"links/0"}))
	require.NoError(t, store.PutIfAbsent(t.Context(), "links/0", []byte{1}), "a deleted name is absent")
}

func checkListingOfReplacements(t *testing.T, store objectstore.Store) {
	formatName := func(number int) string { return fmt.Sprintf("links/%04d", number) }
	require.NoError(t, store.Put(t.Context(), formatName(0), []byte{1}))
	writer, ctx := errgroup.WithContext(t.Context())
	writer.Go(func() (err error) {
		for number := 1; number < 100 && err == nil; number++ {
			err = errors.Join(store.PutIfAbsent(ctx, formatName(number), []byte{1}), store.Delete(ctx, []string{formatName(number - 1)}))
		}
		return cmp.Or(err, io.EOF)
	})
	for ctx.Err() == nil {
		isComplete := func(name string) bool { return len(name) == len(formatName(0)) }
		require.True(t, slices.ContainsFunc(listNames(t, store, "links/"), isComplete))
	}
	require.ErrorIs(t, writer.Wait(), io.EOF)
}

func checkPrefixes(t *testing.T, store objectstore.Store) {
	names := []string{"a-b/1", "a/1-0", "a/1-1", "a/10-0", "a/2/deep/0", "ab/1", "top"}
	for _, name := range names {
		require.NoError(t, store.Put(t.Context(), name, []byte(name)))
	}
	for _, prefix := range []string{"", "a", "a/", "a/1", "a/1-", "a/2/d", "top", "top/", "missing/"} {
		expected := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, prefix) })
		if actual := listNames(t, store, prefix); !slices.Equal(actual, expected) {
			t.Errorf("List(%q) returned %q, expected %q", prefix, actual, expected)
		}
	}
	for info, err := range store.List(t.Context(), "a/") {
		if err != nil || info.Size != int64(len(info.Name)) {
			t.Errorf("List returned %+v with error %v, expected Size=%d", info, err, len(info.Name))
		}
		break
	}
	require.NoError(t, store.Delete(t.Context(), []string{"a/1-0", "a/missing", "missing/0"}))
	require.NoError(t, store.Delete(t.Context(), nil))
	if _, actual := store.ReadAt(t.Context(), "a/1-0", 0, 1); !errors.Is(actual, objectstore.ErrNotFound) {
		t.Errorf("ReadAt of a deleted object returned %v, expected ErrNotFound", actual)
	}
}

func checkPaging(t *testing.T, store objectstore.Store) {
	var expected []string
	var group errgroup.Group
	group.SetLimit(16)
	for index := range 2100 { // An S3 page has 1,000 objects.
		name := fmt.Sprintf("journal%d/%04d", index/700, index)
		expected = append(expected, name)
		group.Go(func() error { return store.Put(t.Context(), name, []byte{1}) })
	}
	require.NoError(t, group.Wait())
	var actual []string
	for info, err := range store.List(t.Context(), "") {
		require.NoError(t, err)
		if actual = append(actual, info.Name); len(actual) == 1000 {
			require.NoError(t, store.Delete(t.Context(), actual))
		}
	}
	slices.Sort(actual)
	require.Equal(t, expected, actual)
}

func checkConcurrentDeletion(t *testing.T, store objectstore.Store) {
	var group errgroup.Group
	for writer := range 4 {
		group.Go(func() error {
			for name, index := fmt.Sprintf("shared/parent/%d", writer), 0; index < 50; index++ {
				if err := store.Put(t.Context(), name, []byte{1}); err != nil {
					return err
				}
				_, err := store.ReadAt(t.Context(), name, 0, 1)
				if err = errors.Join(err, store.Delete(t.Context(), []string{name})); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func checkInvalidNames(t *testing.T, store objectstore.Store) {
	for _, name := range []string{"", ".", "/a", "a/", "a//b", "../a", "a/../b", "a/\xff"} {
		if err := store.Put(t.Context(), name, []byte{1}); err == nil {
			t.Errorf("Put(%q) succeeded, expected an error", name)
		}
	}
}

func checkCancellation(t *testing.T, store objectstore.Store) {
	require.NoError(t, store.Put(t.Context(), "a/b", []byte{1}))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	failures := map[string]error{"Put": store.Put(ctx, "a/c", []byte{1}), "Delete": store.Delete(ctx, []string{"a/b"}), "List": nil}
	_, failures["ReadAt"] = store.ReadAt(ctx, "a/b", 0, 1)
	for _, err := range store.List(ctx, "") {
		failures["List"] = err
	}
	for operation, actual := range failures {
		if !errors.Is(actual, context.Canceled) {
			t.Errorf("%s returned %v, expected context.Canceled", operation, actual)
		}
	}
}
