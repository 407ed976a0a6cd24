package httpapi

import (
	"cmp"
	"net/http"

	"github.com/phasordb/phasordb/internal/gateway/export"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/series"
)

func (a *api) handleListDevices(response http.ResponseWriter, request *http.Request) error {
	parameters, err := parseURLParameters(request)
	if err != nil {
		return err
	}
	filter := series.DeviceFilter{Prefix: parameters.Get("prefix")}
	for _, state := range parameters["state"] {
		filter.States = append(filter.States, series.DeviceState(state))
	}
	parameters.Del("state") // It may be repeated.
	if err := export.CheckParameters(parameters, []string{"prefix", "state"}); err != nil {
		return err
	}
	document, err := a.client.ListDevicesAsJSON(request.Context(), filter)
	if err == nil {
		httpreply.WriteEncodedJSON(response, document)
	}
	return err
}

func (a *api) handleForgetCollector(response http.ResponseWriter, request *http.Request) error {
	parameters, err := parseURLParameters(request)
	if err == nil {
		err = cmp.Or(refuseUnreadBody(request), export.CheckParameters(parameters, []string{"name"}), series.ValidateCollectorName(parameters.Get("name")))
	}
	if err == nil {
		err = a.client.ForgetCollector(request.Context(), parameters.Get("name"))
	}
	if err == nil {
		httpreply.WriteJSON(response, http.StatusOK, struct{}{})
	}
	return err
}
