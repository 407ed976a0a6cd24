package etcdmember

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// fetchValue returns the JSON value that member serves at path on its client address. member may be nil.
func fetchValue[Value any](ctx context.Context, client *http.Client, member *membership.Member, path string) (value Value, _ error) {
	if member == nil || len(member.ClientURLs) == 0 {
		return value, fmt.Errorf("get %s: the etcd member has no client address", path)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, member.ClientURLs[0]+path, nil)
	if err != nil {
		return value, err
	}
	response, err := client.Do(request)
	if err != nil {
		return value, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return value, fmt.Errorf("get %s: %s", request.URL, response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&value)
	return value, err
}
