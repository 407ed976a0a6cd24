package s3

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatPage returns a page with the keys "p/K" for each character K of keys. It is the last one if nextToken is empty.
func formatPage(keys, nextToken string) string {
	page := fmt.Sprintf("<IsTruncated>%t</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", nextToken != "", nextToken)
	for _, key := range keys {
		page += fmt.Sprintf("<Contents><Key>p/%c</Key></Contents>", key)
	}
	return page
}

func TestListOnADefectiveServer(t *testing.T) {
	type pager func(parameters url.Values, number int32) string
	// servePages selects a page by the continuation token.
	servePages := func(pages map[string]string) pager {
		return func(parameters url.Values, _ int32) string { return pages[parameters.Get("continuation-token")] }
	}
	for name, test := range map[string]struct {
		getPage                 pager
		expected, expectedError string
	}{
		"same page":                 {func(url.Values, int32) string { return formatPage("ab", "1") }, "ab", "does not advance"},
		"same keys with new tokens": {func(_ url.Values, number int32) string { return formatPage("ab", fmt.Sprint(number)) }, "ab", "does not advance"},
		"cycle":                     {servePages(map[string]string{"": formatPage("a", "1"), "1": formatPage("b", "2"), "2": formatPage("c", "1")}), "abc", "does not advance"},
		"endless empty pages":       {func(_ url.Values, number int32) string { return formatPage("", fmt.Sprint(number)) }, "", "deadline exceeded"},
		"truncated without a token": {servePages(map[string]string{"": "<IsTruncated>true</IsTruncated>"}), "", "does not advance"},
		"token without truncation":  {servePages(map[string]string{"": "<NextContinuationToken>1</NextContinuationToken>"}), "", "no IsTruncated"},
		"common prefixes":           {servePages(map[string]string{"": "<CommonPrefixes><Prefix>p/a/</Prefix></CommonPrefixes>"}), "", "omits the keys"},
		"ignored prefix":            {servePages(map[string]string{"": "<Contents><Key>q</Key></Contents>"}), "", "ignores the prefix"},
		"overlapping pages":         {servePages(map[string]string{"": formatPage("ab", "1"), "1": formatPage("", "2"), "2": formatPage("bc", "")}), "abc", ""},
		"ignored token": {func(parameters url.Values, _ int32) string {
			return map[string]string{"": formatPage("ab", "1"), "p/b": formatPage("c", "")}[parameters.Get("start-after")]
		}, "abc", ""},
		"unordered pages with a failure": {func(parameters url.Values, number int32) string {
			if number == 2 || parameters.Has("start-after") {
				return "<malformed"
			}
			return map[string]string{"": formatPage("cb", "1"), "1": formatPage("a", "")}[parameters.Get("continuation-token")]
		}, "cba", ""},
	} {
		t.Run(name, func(t *testing.T) {
			timeout := "10s"
			if test.expectedError == "deadline exceeded" {
				timeout = "100ms"
			}
			store := openMockStore(t, timeout, func(response http.ResponseWriter, request *http.Request, number int32) {
				fmt.Fprintf(response, "<ListBucketResult>%s</ListBucketResult>", test.getPage(request.URL.Query(), number))
			})
			var actual strings.Builder
			var actualError error
			for info, err := range store.List(t.Context(), "p/") {
				actual.WriteString(strings.TrimPrefix(info.Name, "p/"))
				actualError = err
			}
			require.Equal(t, test.expected, actual.String())
			if test.expectedError == "" {
				require.NoError(t, actualError)
			} else {
				require.ErrorContains(t, actualError, test.expectedError)
			}
		})
	}
}
