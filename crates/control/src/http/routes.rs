//! Each call's place in the API, and in its OpenAPI document.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, Router};
use baton_api::*;
use baton_proto::Version;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::calls::Calls;
use super::extract::{AnyName, Body, Filtered, Names, Options, Paged};
use super::gate::Admin;
use crate::failure::Result;
use crate::intent::Intent;
use crate::repeat::repeat;

type Control = State<Arc<Calls>>;

const OF_CLUSTER: &[&str] = &["if_revision"];
const OF_VOLUME: &[&str] = &["if_id", "if_revision"];

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "Baton", description = "Replicated VM disks. Every call is safe to repeat."),
    components(schemas(ApiError)),
    security(("token" = []))
)]
struct Document;

pub fn calls() -> (Router<Arc<Calls>>, OpenApi) {
    let (router, mut document) =
        OpenApiRouter::with_openapi(<Document as utoipa::OpenApi>::openapi())
            .routes(routes!(create_volume, volumes))
            .routes(routes!(volume, change_volume, delete_volume))
            .routes(routes!(move_volume))
            .routes(routes!(republish))
            .routes(routes!(salvage, plan_salvage))
            .routes(routes!(copies))
            .routes(routes!(discard))
            .routes(routes!(export_remnant))
            .routes(routes!(unexport_remnant))
            .routes(routes!(plan_volume_write_off, write_off_volume))
            .routes(routes!(history))
            .routes(routes!(revert))
            .routes(routes!(take_snapshot, snapshots))
            .routes(routes!(snapshot, delete_snapshot))
            .routes(routes!(export_snapshot))
            .routes(routes!(unexport_snapshot))
            .routes(routes!(schedule_backups, backup_schedules))
            .routes(routes!(backup_schedule, unschedule_backups))
            .routes(routes!(default_schedule, unschedule_default))
            .routes(routes!(note_backup_place, backup_places))
            .routes(routes!(backup_jobs))
            .routes(routes!(due_backups))
            .routes(routes!(claim_backup))
            .routes(routes!(report_backup))
            .routes(routes!(put_standby, standbys))
            .routes(routes!(standby, delete_standby))
            .routes(routes!(attach, attachments))
            .routes(routes!(attachment, detach))
            .routes(routes!(add_disk, remove_disk))
            .routes(routes!(connect))
            .routes(routes!(disconnect))
            .routes(routes!(begin_migration, migrations))
            .routes(routes!(migration))
            .routes(routes!(switch_migration))
            .routes(routes!(finish_migration))
            .routes(routes!(abort_migration))
            .routes(routes!(nodes))
            .routes(routes!(node))
            .routes(routes!(drain_node))
            .routes(routes!(undrain_node))
            .routes(routes!(can_stop))
            .routes(routes!(written_disks))
            .routes(routes!(change_host))
            .routes(routes!(upkeep, change_upkeep))
            .routes(routes!(drain_rack))
            .routes(routes!(undrain_rack))
            .routes(routes!(drain_zone))
            .routes(routes!(undrain_zone))
            .routes(routes!(catch_up))
            .routes(routes!(remove_node))
            .routes(routes!(expel_lost))
            .routes(routes!(plan_expulsion))
            .routes(routes!(add_drive, drives))
            .routes(routes!(drain_drive))
            .routes(routes!(undrain_drive))
            .routes(routes!(remove_drive))
            .routes(routes!(write_off, wanted_write_off))
            .routes(routes!(doubts))
            .routes(routes!(trust_disks))
            .routes(routes!(hosts))
            .routes(routes!(host))
            .routes(routes!(revoke, revocations))
            .routes(routes!(revision))
            .routes(routes!(certificates))
            .routes(routes!(authority))
            .routes(routes!(metrics_token))
            .routes(routes!(replace_authority))
            .routes(routes!(retire_authority))
            .routes(routes!(versions))
            .routes(routes!(finalise))
            .routes(routes!(invite))
            .routes(routes!(withdraw_invitation))
            .routes(routes!(join))
            .routes(routes!(rebuild_catalog))
            .routes(routes!(trust_catalog))
            .routes(routes!(distrust_catalog))
            .routes(routes!(status))
            .routes(routes!(top))
            .routes(routes!(waits))
            .routes(routes!(capacity))
            .split_for_parts();
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", token);
    let error = ResponseBuilder::new()
        .description("400, 401, 403, 404, 409 or 507; or 429 or 503, which are retryable")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ApiError"))))
        .build();
    for path in document.paths.paths.values_mut() {
        let calls =
            [&mut path.get, &mut path.post, &mut path.put, &mut path.patch, &mut path.delete];
        for call in calls.into_iter().flatten() {
            call.responses.responses.insert("default".into(), error.clone().into());
        }
    }
    (router, document)
}

/// Creates a thin volume with three replicas: an empty one, or a clone that is usable at once.
#[utoipa::path(post, path = "/v1/volumes", request_body = NewVolume,
    responses((status = OK, body = Volume)))]
async fn create_volume(
    State(control): Control,
    Body(body): Body<NewVolume>,
) -> Result<Json<Volume>> {
    repeat(|| control.creations.create(&body)).await.map(Json)
}

/// Lists the volumes.
#[utoipa::path(get, path = "/v1/volumes", params(Search),
    responses((status = OK, body = Page<Volume>)))]
async fn volumes(
    State(control): Control,
    Filtered(search): Filtered<Search>,
) -> Result<Json<Page<Volume>>> {
    repeat(|| control.volume_views.page(&search)).await.map(Json)
}

/// Describes a volume, as its replicas have it.
#[utoipa::path(get, path = "/v1/volumes/{name}", params(("name" = String, Path)),
    responses((status = OK, body = Volume)))]
async fn volume(State(control): Control, Names([name]): Names<1>) -> Result<Json<Volume>> {
    repeat(|| control.volume_views.get(&name)).await.map(Json)
}

/// Grows a volume, or sets its limits. It may be attached.
#[utoipa::path(patch, path = "/v1/volumes/{name}", params(("name" = String, Path), Meant),
    request_body = VolumeChange, responses((status = OK, body = Volume)))]
async fn change_volume(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
    Body(body): Body<VolumeChange>,
) -> Result<Json<Volume>> {
    let intent = intent.taking(OF_VOLUME)?;
    repeat(|| control.volume_changes.change(&name, &body, &intent)).await.map(Json)
}

/// Deletes a volume that is not attached. Its snapshots and clones live on.
#[utoipa::path(delete, path = "/v1/volumes/{name}", params(("name" = String, Path), Meant),
    responses((status = NO_CONTENT)))]
async fn delete_volume(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
) -> Result<StatusCode> {
    let intent = intent.taking(OF_VOLUME)?;
    repeat(|| control.volume_deletions.delete(&name, &intent))
        .await
        .map(|()| StatusCode::NO_CONTENT)
}

/// Begins to move a volume that is nearly empty to the nodes of another disk of its VM.
#[utoipa::path(post, path = "/v1/volumes/{name}/move", params(("name" = String, Path)),
    request_body = VolumeMove, responses((status = OK, body = Volume)))]
async fn move_volume(
    State(control): Control,
    Names([name]): Names<1>,
    Body(body): Body<VolumeMove>,
) -> Result<Json<Volume>> {
    repeat(|| control.gatherings.move_beside(&name, &body)).await.map(Json)
}

/// Answers a path-failure report with the current target, and moves nothing.
#[utoipa::path(post, path = "/v1/volumes/{name}/republish", params(("name" = String, Path)),
    request_body = Republish, responses((status = OK, body = Route)))]
async fn republish(
    State(control): Control,
    Names([name]): Names<1>,
    Body(body): Body<Republish>,
) -> Result<Json<Route>> {
    repeat(|| control.volume_views.republish(&name, &body)).await.map(Json)
}

/// Lists what the nodes hold of a volume: its replicas, and the remnants of it and of those that it replaced.
#[utoipa::path(get, path = "/v1/volumes/{name}/copies", params(("name" = String, Path)),
    responses((status = OK, body = Copies)))]
async fn copies(State(control): Control, AnyName(name): AnyName) -> Result<Json<Copies>> {
    repeat(|| control.copies.list(&name)).await.map(Json)
}

/// Erases remnants, on the nodes that are up. It never erases a replica.
#[utoipa::path(post, path = "/v1/volumes/{name}/discard", params(("name" = String, Path), Meant),
    request_body = CopyFilter, responses((status = OK, body = Copies)))]
async fn discard(
    State(control): Control,
    intent: Intent,
    AnyName(name): AnyName,
    Body(body): Body<CopyFilter>,
) -> Result<Json<Copies>> {
    let intent = intent.taking(OF_VOLUME)?;
    repeat(|| control.copies.discard(&name, &body, &intent)).await.map(Json)
}

/// Serves a remnant read-only on a host. It needs no other node than the remnant's.
#[utoipa::path(post, path = "/v1/volumes/{name}/exports", params(("name" = String, Path)),
    request_body = NewRemnantExport, responses((status = OK, body = RemnantExport)))]
async fn export_remnant(
    State(control): Control,
    Names([name]): Names<1>,
    Body(body): Body<NewRemnantExport>,
) -> Result<Json<RemnantExport>> {
    repeat(|| control.remnant_exports.export(&name, &body)).await.map(Json)
}

/// Closes those exports on a host, even a dead one.
#[utoipa::path(delete, path = "/v1/volumes/{name}/exports/{host}",
    params(("name" = String, Path), ("host" = String, Path)), responses((status = NO_CONTENT)))]
async fn unexport_remnant(
    State(control): Control,
    Names([name, host]): Names<2>,
) -> Result<StatusCode> {
    repeat(|| control.remnant_exports.unexport(&name, &host)).await.map(|()| StatusCode::NO_CONTENT)
}

/// Says what a write-off of this volume would give up. It changes nothing.
#[utoipa::path(get, path = "/v1/volumes/{name}/write-off",
    params(("name" = String, Path), WriteOffKind), responses((status = OK, body = WriteOffPlan)))]
async fn plan_volume_write_off(
    State(control): Control,
    AnyName(name): AnyName,
    Filtered(kind): Filtered<WriteOffKind>,
) -> Result<Json<WriteOffPlan>> {
    repeat(|| control.last_copies.plan(&name, kind.fill)).await.map(Json)
}

/// Gives up the old replicas that a move has kept, or the rest of a stalled fill.
#[utoipa::path(post, path = "/v1/volumes/{name}/write-off", params(("name" = String, Path), Meant),
    request_body = VolumeWriteOff, responses((status = OK, body = Volume)))]
async fn write_off_volume(
    State(control): Control,
    intent: Intent,
    AnyName(name): AnyName,
    Body(body): Body<VolumeWriteOff>,
) -> Result<Json<Volume>> {
    let intent = intent.taking(OF_VOLUME)?;
    control.last_copies.write_off(&name, &body, &intent).await.map(Json)
}

/// Says which copy a salvage would take, and what would be lost. It changes nothing.
#[utoipa::path(get, path = "/v1/volumes/{name}/salvage",
    params(("name" = String, Path), CopyFilter), responses((status = OK, body = SalvagePlan)))]
async fn plan_salvage(
    State(control): Control,
    AnyName(name): AnyName,
    Filtered(filter): Filtered,
) -> Result<Json<SalvagePlan>> {
    repeat(|| control.salvages.plan(&name, &filter)).await.map(Json)
}

/// Gives the name to a new volume, made from one copy. It may lack acknowledged writes.
#[utoipa::path(post, path = "/v1/volumes/{name}/salvage", params(("name" = String, Path), Meant),
    request_body = Salvage, responses((status = OK, body = Volume)))]
async fn salvage(
    State(control): Control,
    intent: Intent,
    AnyName(name): AnyName,
    Body(body): Body<Salvage>,
) -> Result<Json<Volume>> {
    let intent = intent.taking(OF_VOLUME)?;
    repeat(|| control.salvages.salvage(&name, &body, &intent)).await.map(Json)
}

/// Gives a volume's latest owners, targets and moves, with the reason for each.
#[utoipa::path(get, path = "/v1/volumes/{name}/history", params(("name" = String, Path)),
    responses((status = OK, body = History)))]
async fn history(State(control): Control, Names([name]): Names<1>) -> Result<Json<History>> {
    repeat(|| control.volume_views.history(&name)).await.map(Json)
}

/// Puts a volume that is not attached back as it was in one of its snapshots.
#[utoipa::path(post, path = "/v1/volumes/{name}/revert", params(("name" = String, Path), Meant),
    request_body = Revert, responses((status = OK, body = Volume)))]
async fn revert(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
    Body(body): Body<Revert>,
) -> Result<Json<Volume>> {
    let intent = intent.taking(&["if_id", "if_revision", "if_snapshot"])?;
    repeat(|| control.volume_changes.revert(&name, &body, &intent)).await.map(Json)
}

/// Snapshots one volume, or several of one attachment at one instant. No I/O pauses.
#[utoipa::path(post, path = "/v1/snapshots", request_body = NewSnapshot,
    responses((status = OK, body = Snapshot)))]
async fn take_snapshot(
    State(control): Control,
    Body(body): Body<NewSnapshot>,
) -> Result<Json<Snapshot>> {
    control.snapshots.take(&body).await.map(Json)
}

/// Lists the snapshots.
#[utoipa::path(get, path = "/v1/snapshots", params(Search),
    responses((status = OK, body = Page<Snapshot>)))]
async fn snapshots(
    State(control): Control,
    Filtered(search): Filtered<Search>,
) -> Result<Json<Page<Snapshot>>> {
    repeat(|| control.snapshots.page(&search)).await.map(Json)
}

/// Gives a snapshot, with its exports and the space that it holds alone.
#[utoipa::path(get, path = "/v1/snapshots/{name}", params(("name" = String, Path)),
    responses((status = OK, body = Snapshot)))]
async fn snapshot(State(control): Control, Names([name]): Names<1>) -> Result<Json<Snapshot>> {
    repeat(|| control.snapshots.get(&name)).await.map(Json)
}

/// Deletes a snapshot that is not exported. Its clones live on.
#[utoipa::path(delete, path = "/v1/snapshots/{name}", params(("name" = String, Path), Meant),
    responses((status = NO_CONTENT)))]
async fn delete_snapshot(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
) -> Result<StatusCode> {
    let intent = intent.taking(&["if_id"])?;
    repeat(|| control.snapshots.delete(&name, &intent)).await.map(|()| StatusCode::NO_CONTENT)
}

/// Serves a snapshot read-only on a host, with the blocks that changed `since` an earlier one.
#[utoipa::path(post, path = "/v1/snapshots/{name}/exports", params(("name" = String, Path)),
    request_body = NewSnapshotExport, responses((status = OK, body = SnapshotExport)))]
async fn export_snapshot(
    State(control): Control,
    Names([name]): Names<1>,
    Body(body): Body<NewSnapshotExport>,
) -> Result<Json<SnapshotExport>> {
    repeat(|| control.snapshot_exports.open(&name, &body)).await.map(Json)
}

/// Closes all of a snapshot's exports on a host, even a dead one.
#[utoipa::path(delete, path = "/v1/snapshots/{name}/exports/{host}",
    params(("name" = String, Path), ("host" = String, Path), Meant),
    responses((status = NO_CONTENT)))]
async fn unexport_snapshot(
    State(control): Control,
    intent: Intent,
    Names([name, host]): Names<2>,
) -> Result<StatusCode> {
    let intent = intent.taking(&["if_id", "if_generation"])?;
    repeat(|| control.snapshot_exports.close(&name, &host, &intent))
        .await
        .map(|()| StatusCode::NO_CONTENT)
}

/// Makes a host the owner of a VM's volumes, and exports them there.
#[utoipa::path(post, path = "/v1/attachments", request_body = NewAttachment,
    responses((status = OK, body = Attachment)))]
async fn attach(
    State(control): Control,
    Body(body): Body<NewAttachment>,
) -> Result<Json<Attachment>> {
    repeat(|| control.attachments.attach(&body)).await.map(Json)
}

/// Lists the attachments.
#[utoipa::path(get, path = "/v1/attachments", params(Paging),
    responses((status = OK, body = Page<Attachment>)))]
async fn attachments(
    State(control): Control,
    Paged(paging): Paged,
) -> Result<Json<Page<Attachment>>> {
    repeat(|| control.attachments.page(&paging)).await.map(Json)
}

/// Gives an attachment, with its current host and exports.
#[utoipa::path(get, path = "/v1/attachments/{name}", params(("name" = String, Path)),
    responses((status = OK, body = Attachment)))]
async fn attachment(State(control): Control, Names([name]): Names<1>) -> Result<Json<Attachment>> {
    repeat(|| control.attachments.get(&name)).await.map(Json)
}

/// Detaches a VM's volumes, even from a dead host.
#[utoipa::path(delete, path = "/v1/attachments/{name}", params(("name" = String, Path), Meant,
    ("baton-force" = Option<bool>, Header, description = "Wait at most 20 s for the host's last writes")),
    responses((status = NO_CONTENT), (status = OK, body = UnsavedDetach)))]
async fn detach(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
) -> Result<Response> {
    let intent = intent.taking(&["if_generation"])?;
    let (attachments, volumes) = (&control.attachments, tokio::sync::OnceCell::new());
    let detach = || async {
        let volumes = volumes.get_or_try_init(|| attachments.volumes(&name)).await?;
        attachments.detach(&name, &intent).await?;
        attachments.unsaved(Some(&name), volumes).await
    };
    repeat(detach).await.map(detached)
}

fn detached(may_have_lost_writes: Vec<String>) -> Response {
    match may_have_lost_writes.is_empty() {
        true => StatusCode::NO_CONTENT.into_response(),
        false => Json(UnsavedDetach { may_have_lost_writes }).into_response(),
    }
}

/// Watches a VM's disks for a second, and says which were written. A detach does not ask.
#[utoipa::path(get, path = "/v1/attachments/{name}/written", params(("name" = String, Path)),
    responses((status = OK, body = WrittenDisks)))]
async fn written_disks(
    State(control): Control,
    Names([name]): Names<1>,
) -> Result<Json<WrittenDisks>> {
    repeat(|| control.write_watches.watch(&name)).await.map(Json)
}

/// Adds a disk to a VM.
#[utoipa::path(put, path = "/v1/attachments/{name}/volumes/{volume}",
    params(("name" = String, Path), ("volume" = String, Path)),
    responses((status = OK, body = Attachment)))]
async fn add_disk(
    State(control): Control,
    Names([name, volume]): Names<2>,
) -> Result<Json<Attachment>> {
    repeat(|| control.attachments.add_disk(&name, &volume)).await.map(Json)
}

/// Takes a disk away from a VM.
#[utoipa::path(delete, path = "/v1/attachments/{name}/volumes/{volume}",
    params(("name" = String, Path), ("volume" = String, Path), Meant,
    ("baton-force" = Option<bool>, Header, description = "Wait at most 20 s for the host's last writes")),
    responses((status = OK, body = Attachment)))]
async fn remove_disk(
    State(control): Control,
    intent: Intent,
    Names([name, volume]): Names<2>,
) -> Result<Json<Attachment>> {
    let intent = intent.taking(&["if_generation"])?;
    let remove = || async {
        let rest = control.attachments.remove_disk(&name, &volume, &intent).await?;
        let may_have_lost_writes =
            control.attachments.unsaved(None, std::slice::from_ref(&volume)).await?;
        Ok(Json(Attachment { may_have_lost_writes, ..rest }))
    };
    repeat(remove).await
}

/// Gives a VM one volume on a host. On a second host, it begins a migration of all of the VM's.
#[utoipa::path(post, path = "/v1/volumes/{name}/connections", params(("name" = String, Path)),
    request_body = NewConnection, responses((status = OK, body = Connected)))]
async fn connect(
    State(control): Control,
    Names([name]): Names<1>,
    Body(body): Body<NewConnection>,
) -> Result<Json<Connected>> {
    repeat(|| control.connections.connect(&name, &body)).await.map(Json)
}

/// Ends a connection, even on a dead host. That may detach its volume, or end its VM's migration.
#[utoipa::path(delete, path = "/v1/volumes/{name}/connections/{connection}",
    params(("name" = String, Path), ("connection" = String, Path), Meant),
    responses((status = NO_CONTENT), (status = OK, body = UnsavedDetach)))]
async fn disconnect(
    State(control): Control,
    intent: Intent,
    Names([name, connection]): Names<2>,
) -> Result<Response> {
    let intent = intent.taking(&["if_id"])?;
    let disconnect = || async {
        control.connections.disconnect(&name, &connection, &intent).await?;
        control.attachments.unsaved(None, std::slice::from_ref(&name)).await
    };
    repeat(disconnect).await.map(detached)
}

/// Offers a VM's volumes to another host, whose first write is the switch.
#[utoipa::path(post, path = "/v1/migrations", params(Meant),
    request_body = NewMigration, responses((status = OK, body = Migration)))]
async fn begin_migration(
    State(control): Control,
    intent: Intent,
    Body(body): Body<NewMigration>,
) -> Result<Json<Migration>> {
    let intent = intent.taking(&["if_generation", "if_revision"])?;
    repeat(|| control.migrations.begin(&body, &intent)).await.map(Json)
}

/// Lists the migrations that are under way, or ended in the last week.
#[utoipa::path(get, path = "/v1/migrations", params(Paging),
    responses((status = OK, body = Page<Migration>)))]
async fn migrations(
    State(control): Control,
    Paged(paging): Paged,
) -> Result<Json<Page<Migration>>> {
    repeat(|| control.migrations.page(&paging)).await.map(Json)
}

/// Gives a migration, as its lead volume has decided it.
#[utoipa::path(get, path = "/v1/migrations/{id}", params(("id" = String, Path)),
    responses((status = OK, body = Migration)))]
async fn migration(State(control): Control, Names([id]): Names<1>) -> Result<Json<Migration>> {
    repeat(|| control.migrations.get(&id)).await.map(Json)
}

/// Moves ownership now, without the source's help.
#[utoipa::path(post, path = "/v1/migrations/{id}/switch", params(("id" = String, Path), Meant),
    responses((status = OK, body = Migration)))]
async fn switch_migration(
    State(control): Control,
    intent: Intent,
    Names([id]): Names<1>,
) -> Result<Json<Migration>> {
    let intent = intent.taking(&["if_generation"])?;
    repeat(|| control.migrations.switch(&id, &intent)).await.map(Json)
}

/// Switches if need be, and detaches the source, even a dead one.
#[utoipa::path(post, path = "/v1/migrations/{id}/finish", params(("id" = String, Path), Meant),
    responses((status = OK, body = Migration)))]
async fn finish_migration(
    State(control): Control,
    intent: Intent,
    Names([id]): Names<1>,
) -> Result<Json<Migration>> {
    let intent = intent.taking(&["if_generation"])?;
    repeat(|| control.migrations.finish(&id, &intent)).await.map(Json)
}

/// Detaches the destination, unless it is too late: `already_switched`.
#[utoipa::path(post, path = "/v1/migrations/{id}/abort", params(("id" = String, Path), Meant),
    responses((status = OK, body = Migration)))]
async fn abort_migration(
    State(control): Control,
    intent: Intent,
    Names([id]): Names<1>,
) -> Result<Json<Migration>> {
    let intent = intent.taking(&["if_generation"])?;
    repeat(|| control.migrations.abort(&id, &intent)).await.map(Json)
}

/// Marks a host as under maintenance, or ends that.
#[utoipa::path(patch, path = "/v1/hosts/{name}", params(("name" = String, Path), Meant),
    request_body = HostChange, responses((status = OK, body = Host)))]
async fn change_host(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
    Body(change): Body<HostChange>,
) -> Result<Json<Host>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.hosts.change(&name, change, &intent)).await.map(Json)
}

/// Gives the pace of repair and balancing, which all controllers share.
#[utoipa::path(get, path = "/v1/upkeep", responses((status = OK, body = UpkeepSettings)))]
async fn upkeep(State(control): Control) -> Result<Json<UpkeepSettings>> {
    repeat(|| control.settings.get()).await.map(Json)
}

/// Changes those of its settings that are given.
#[utoipa::path(patch, path = "/v1/upkeep", params(Meant), request_body = UpkeepSettings,
    responses((status = OK, body = UpkeepSettings)))]
async fn change_upkeep(
    State(control): Control,
    intent: Intent,
    Body(change): Body<UpkeepSettings>,
) -> Result<Json<UpkeepSettings>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.settings.change(change, &intent)).await.map(Json)
}

/// Lists the storage nodes.
#[utoipa::path(get, path = "/v1/nodes", params(Paging),
    responses((status = OK, body = Page<Node>)))]
async fn nodes(State(control): Control, Paged(paging): Paged) -> Result<Json<Page<Node>>> {
    repeat(|| control.node_views.page(&paging)).await.map(Json)
}

/// Gives a node, and so the progress of its drain or removal.
#[utoipa::path(get, path = "/v1/nodes/{name}", params(("name" = String, Path)),
    responses((status = OK, body = Node)))]
async fn node(State(control): Control, Names([name]): Names<1>) -> Result<Json<Node>> {
    repeat(|| control.node_views.get(&name)).await.map(Json)
}

/// Starts to move a node's targets away, unless a volume would lose its majority with it.
#[utoipa::path(post, path = "/v1/nodes/{name}/drain", params(("name" = String, Path), Meant),
    request_body = Option<DrainOptions>, responses((status = OK, body = Node)))]
async fn drain_node(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
    Options(options): Options<DrainOptions>,
) -> Result<Json<Node>> {
    let intent = intent.taking(OF_CLUSTER)?;
    if options.if_draining {
        return repeat(|| control.node_modes.check_drain(&name)).await.map(Json);
    }
    repeat(|| control.node_modes.drain(&name, options.window_s, &intent)).await.map(Json)
}

/// Ends a drain or a removal. What has moved stays where it is.
#[utoipa::path(post, path = "/v1/nodes/{name}/undrain", params(("name" = String, Path), Meant),
    responses((status = OK, body = Node)))]
async fn undrain_node(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
) -> Result<Json<Node>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.node_modes.set(&name, NodeMode::Active, &intent)).await.map(Json)
}

/// Says whether every volume on a node could do without it now, and without these others. It changes nothing.
#[utoipa::path(get, path = "/v1/nodes/{name}/can-stop",
    params(("name" = String, Path), StoppedWith), responses((status = OK, body = CanStop)))]
async fn can_stop(
    State(control): Control,
    Names([name]): Names<1>,
    Filtered(others): Filtered<StoppedWith>,
) -> Result<Json<CanStop>> {
    repeat(|| control.domain_drains.can_stop(&name, &others)).await.map(Json)
}

/// Drains a rack's nodes in turn, unless a volume would lose its majority. A refusal leaves the earlier ones drained.
#[utoipa::path(post, path = "/v1/racks/{name}/drain", params(("name" = String, Path), Meant),
    request_body = Option<RackDrain>, responses((status = OK, body = Rack)))]
async fn drain_rack(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
    Options(drain): Options<RackDrain>,
) -> Result<Json<Rack>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.domain_drains.drain(Domain::Rack, &name, drain, &intent)).await.map(Json)
}

/// Ends the drains of a rack's nodes, and their window.
#[utoipa::path(post, path = "/v1/racks/{name}/undrain", params(("name" = String, Path), Meant),
    responses((status = OK, body = Rack)))]
async fn undrain_rack(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
) -> Result<Json<Rack>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.domain_drains.undrain(Domain::Rack, &name, &intent)).await.map(Json)
}

/// Drains a zone's nodes, as a rack's are.
#[utoipa::path(post, path = "/v1/zones/{name}/drain", params(("name" = String, Path), Meant),
    request_body = Option<RackDrain>, responses((status = OK, body = Rack)))]
async fn drain_zone(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
    Options(drain): Options<RackDrain>,
) -> Result<Json<Rack>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.domain_drains.drain(Domain::Zone, &name, drain, &intent)).await.map(Json)
}

/// Ends the drains of a zone's nodes, and their window.
#[utoipa::path(post, path = "/v1/zones/{name}/undrain", params(("name" = String, Path), Meant),
    responses((status = OK, body = Rack)))]
async fn undrain_zone(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
) -> Result<Json<Rack>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.domain_drains.undrain(Domain::Zone, &name, &intent)).await.map(Json)
}

/// Asks the targets of a node's volumes whether its replicas are current.
#[utoipa::path(get, path = "/v1/nodes/{name}/catch-up", params(("name" = String, Path), CatchUpFrom),
    responses((status = OK, body = CatchUp)))]
async fn catch_up(
    State(control): Control,
    Names([name]): Names<1>,
    Filtered(from): Filtered<CatchUpFrom>,
) -> Result<Json<CatchUp>> {
    repeat(|| control.catch_ups.check(&name, from.from_id)).await.map(Json)
}

/// Starts to move a node's replicas away, whether it is alive or not.
#[utoipa::path(post, path = "/v1/nodes/{name}/remove", params(("name" = String, Path), Meant),
    responses((status = OK, body = Node)))]
async fn remove_node(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
) -> Result<Json<Node>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.node_modes.set(&name, NodeMode::Removing, &intent)).await.map(Json)
}

/// Passes the votes of the replicas that a running node has lost to demoted replicas, where volumes
/// wait for that. Revoking a node passes its votes on too, even if it has the last good copy of something.
#[utoipa::path(post, path = "/v1/nodes/{name}/expel-lost", params(("name" = String, Path), Meant),
    request_body = baton_api::ExpelLost, responses((status = OK, body = baton_api::Expelled)))]
async fn expel_lost(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
    Body(order): Body<baton_api::ExpelLost>,
) -> Result<Json<baton_api::Expelled>> {
    let intent = intent.taking(OF_CLUSTER)?;
    control.votes.expel_lost(&name, &order, &intent).await.map(Json)
}

/// Says how many volumes wait for a node's vote, and which might lose data without it.
#[utoipa::path(get, path = "/v1/nodes/{name}/expulsion", params(("name" = String, Path)),
    responses((status = OK, body = baton_api::ExpulsionPlan)))]
async fn plan_expulsion(
    State(control): Control,
    Names([name]): Names<1>,
) -> Result<Json<baton_api::ExpulsionPlan>> {
    control.votes.plan_expulsion(&name).await.map(Json)
}

/// Lists all of a node's drives, and so the progress of a drive's drain. The node must answer.
#[utoipa::path(get, path = "/v1/nodes/{name}/drives", params(("name" = String, Path)),
    responses((status = OK, body = Page<Drive>)))]
async fn drives(State(control): Control, Names([name]): Names<1>) -> Result<Json<Page<Drive>>> {
    repeat(|| control.drives.list(&name)).await.map(Json)
}

/// Adds an empty folder or a blank block device, or puts it in the place of a failed drive.
/// One that was written off or removed is emptied.
#[utoipa::path(post, path = "/v1/nodes/{name}/drives", params(("name" = String, Path), Meant),
    request_body = NewDrive, responses((status = OK, body = Page<Drive>)))]
async fn add_drive(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
    Body(drive): Body<NewDrive>,
) -> Result<Json<Page<Drive>>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.drive_additions.add(&name, &drive, &intent)).await.map(Json)
}

/// Starts to move what a drive holds to the node's other drives, if they have room.
#[utoipa::path(post, path = "/v1/nodes/{name}/drives/drain", params(("name" = String, Path), Meant),
    request_body = DrivePath, responses((status = OK, body = Page<Drive>)))]
async fn drain_drive(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
    Body(drive): Body<DrivePath>,
) -> Result<Json<Page<Drive>>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.drive_additions.set_draining(&name, &drive.path, true, &intent))
        .await
        .map(Json)
}

/// Ends a drive's drain. What has moved stays where it is.
#[utoipa::path(post, path = "/v1/nodes/{name}/drives/undrain", params(("name" = String, Path), Meant),
    request_body = DrivePath, responses((status = OK, body = Page<Drive>)))]
async fn undrain_drive(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
    Body(drive): Body<DrivePath>,
) -> Result<Json<Page<Drive>>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.drive_additions.set_draining(&name, &drive.path, false, &intent))
        .await
        .map(Json)
}

/// Gives the write-off that a node waits for, or null. It needs no catalog.
#[utoipa::path(get, path = "/v1/nodes/{name}/drives/write-off", params(("name" = String, Path)),
    responses((status = OK, body = Option<WriteOff>)))]
async fn wanted_write_off(
    State(control): Control,
    Names([name]): Names<1>,
) -> Json<Option<WriteOff>> {
    Json(control.drives.wanted_write_off(&name))
}

/// Approves the write-off that a node waits for. **What it gives up may be the last copy.**
#[utoipa::path(post, path = "/v1/nodes/{name}/drives/write-off",
    params(("name" = String, Path), Meant),
    responses((status = OK, body = Page<Drive>)))]
async fn write_off(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
) -> Result<Json<Page<Drive>>> {
    let intent = intent.taking(&["if_id"])?;
    repeat(|| control.drives.write_off(&name, &intent)).await.map(Json)
}

/// Lists the volumes that wait because a node has rebooted while another is away.
#[utoipa::path(get, path = "/v1/doubts", responses((status = OK, body = baton_api::Doubts)))]
async fn doubts(State(control): Control) -> Result<Json<baton_api::Doubts>> {
    control.doubts.check_that_doubts_are_known().await?;
    Ok(Json(control.doubts.get().await))
}

/// Lets those volumes go on. **If a disk lost writes in its reboot, acknowledged writes are lost.**
#[utoipa::path(post, path = "/v1/doubts/trust-disks", request_body = baton_api::TrustDisks,
    responses((status = OK, body = baton_api::Doubts)))]
async fn trust_disks(
    State(control): Control,
    Body(order): Body<baton_api::TrustDisks>,
) -> Result<Json<baton_api::Doubts>> {
    control.doubts.trust_disks(&order).await.map(Json)
}

/// Forgets a drive that is drained or has failed.
#[utoipa::path(post, path = "/v1/nodes/{name}/drives/remove", params(("name" = String, Path), Meant),
    request_body = DrivePath, responses((status = OK, body = Page<Drive>)))]
async fn remove_drive(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
    Body(drive): Body<DrivePath>,
) -> Result<Json<Page<Drive>>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.drive_additions.remove(&name, &drive.path, &intent)).await.map(Json)
}

/// Lists the hosts.
#[utoipa::path(get, path = "/v1/hosts", params(Paging),
    responses((status = OK, body = Page<Host>)))]
async fn hosts(State(control): Control, Paged(paging): Paged) -> Result<Json<Page<Host>>> {
    repeat(|| control.hosts.page(&paging)).await.map(Json)
}

/// Gives a host.
#[utoipa::path(get, path = "/v1/hosts/{name}", params(("name" = String, Path)),
    responses((status = OK, body = Host)))]
async fn host(State(control): Control, Names([name]): Names<1>) -> Result<Json<Host>> {
    repeat(|| control.hosts.get(&name)).await.map(Json)
}

/// Shuts a member out for good. A node that may have the last copy of some write needs `accept_data_loss`.
#[utoipa::path(post, path = "/v1/revocations", params(Meant),
    request_body = baton_api::NewRevocation, responses((status = OK, body = Revocation)))]
async fn revoke(
    State(control): Control,
    intent: Intent,
    Body(body): Body<baton_api::NewRevocation>,
) -> Result<Json<Revocation>> {
    let intent = intent.taking(OF_CLUSTER)?;
    repeat(|| control.certificates.revoke(&body, &intent)).await.map(Json)
}

/// Lists the members that are shut out.
#[utoipa::path(get, path = "/v1/revocations", params(Paging),
    responses((status = OK, body = Page<Revocation>)))]
async fn revocations(
    State(control): Control,
    Paged(paging): Paged,
) -> Result<Json<Page<Revocation>>> {
    repeat(|| control.certificates.revocations(&paging)).await.map(Json)
}

/// Gives the cluster's revision, which guards a call on a member, a drive, a schedule or the settings.
#[utoipa::path(get, path = "/v1/revision", responses((status = OK, body = Revision)))]
async fn revision(State(control): Control) -> Result<Json<Revision>> {
    repeat(|| control.certificates.revision()).await.map(Json)
}

/// Lists each member's certificate.
#[utoipa::path(get, path = "/v1/certificates", params(Paging),
    responses((status = OK, body = Page<Certificate>)))]
async fn certificates(
    State(control): Control,
    Paged(paging): Paged,
) -> Result<Json<Page<Certificate>>> {
    repeat(|| control.certificates.page(&paging)).await.map(Json)
}

/// Gives the cluster's authority, and so the progress of its replacement.
#[utoipa::path(get, path = "/v1/authority", responses((status = OK, body = Authority)))]
async fn authority(State(control): Control) -> Result<Json<Authority>> {
    repeat(|| control.certificates.authority()).await.map(Json)
}

/// A token for every member's metrics port. Each call gives another, and all of them are good.
#[utoipa::path(get, path = "/v1/metrics-token",
    responses((status = OK, body = baton_api::MetricsToken)))]
async fn metrics_token(State(control): Control) -> Result<Json<baton_api::MetricsToken>> {
    repeat(|| control.certificates.metrics_token()).await.map(Json)
}

/// Starts to replace the authority. It is retired once every member has its successor.
#[utoipa::path(post, path = "/v1/authority/replace", request_body = AuthorityNumber,
    responses((status = OK, body = Authority)))]
async fn replace_authority(
    State(control): Control,
    Body(old): Body<AuthorityNumber>,
) -> Result<Json<Authority>> {
    repeat(|| control.certificates.replace_authority(old.number)).await.map(Json)
}

/// Retires a replaced authority now, which shuts out the members that still depend on it.
#[utoipa::path(post, path = "/v1/authority/retire", request_body = AuthorityNumber,
    responses((status = OK, body = Authority)))]
async fn retire_authority(
    State(control): Control,
    Body(old): Body<AuthorityNumber>,
) -> Result<Json<Authority>> {
    repeat(|| control.certificates.retire_authority(old.number)).await.map(Json)
}

/// Gives the cluster's version, and what each member runs.
#[utoipa::path(get, path = "/v1/upgrade", responses((status = OK, body = Versions)))]
async fn versions(State(control): Control) -> Json<Versions> {
    Json(control.versions.show())
}

/// Raises the cluster's version, after which no member can be rolled back. It is refused while any
/// member is older, or is not connected and not named in `without`.
#[utoipa::path(post, path = "/v1/upgrade/finalise", request_body = Finalisation,
    responses((status = OK, body = Versions)))]
async fn finalise(State(control): Control, Body(to): Body<Finalisation>) -> Result<Json<Versions>> {
    control.waiting.end_without(&to.without).await?;
    let versions = repeat(|| control.versions.finalise(Version(to.version), &to.without)).await?;
    Ok(Json(versions))
}

/// Makes the token with which one machine can join.
#[utoipa::path(post, path = "/v1/invitations", request_body = NewInvitation,
    responses((status = OK, body = Invitation)))]
async fn invite(
    State(control): Control,
    Extension(Admin(admin)): Extension<Admin>,
    Body(body): Body<NewInvitation>,
) -> Result<Json<Invitation>> {
    repeat(|| control.certificates.invite(&body, &admin)).await.map(Json)
}

/// Makes a machine's token useless. Members that have joined with it stay. A name that was never
/// invited gets 404.
#[utoipa::path(delete, path = "/v1/invitations/{name}", params(("name" = String, Path)),
    responses((status = NO_CONTENT)))]
async fn withdraw_invitation(
    State(control): Control,
    Names([name]): Names<1>,
) -> Result<StatusCode> {
    repeat(|| control.keys.invitations.withdraw(&name)).await.map(|()| StatusCode::NO_CONTENT)
}

/// Certifies an invited member's key. It takes the invitation's secret, and no API token.
#[utoipa::path(post, path = "/v1/joins", params(JoinOptions), request_body = Join, security(()),
    responses((status = OK, body = Joined)))]
async fn join(
    State(control): Control,
    Filtered(options): Filtered<JoinOptions>,
    Body(body): Body<Join>,
) -> Result<Json<Joined>> {
    let joined = repeat(|| control.certificates.join(&body, options)).await?;
    control.registrar.confirm().await.map(|()| Json(joined))
}

/// Refills a catalog that is empty or old from the nodes and hosts. It is answered 503 until that
/// is done. A catalog that is current is left as it is.
#[utoipa::path(post, path = "/v1/catalog/rebuild", request_body = Option<RebuildOptions>,
    responses((status = OK, body = Rebuild)))]
async fn rebuild_catalog(
    State(control): Control,
    Options(options): Options<RebuildOptions>,
) -> Result<Json<Rebuild>> {
    let report = repeat(|| control.rebuilder.rebuild(options.clone())).await?;
    // The reconciler does whatever this can't do yet.
    drop(control.replaced.recover().await);
    Ok(Json(report))
}

/// Says that this controller's machine has only rebooted or been upgraded, and was not restored from a
/// backup. It then uses its catalog though most nodes are down.
#[utoipa::path(post, path = "/v1/catalog/trust", responses((status = NO_CONTENT)))]
async fn trust_catalog(State(control): Control) -> Result<StatusCode> {
    control.rebuilder.trust().await.map(|()| StatusCode::NO_CONTENT)
}

/// Has the catalog count as old. Calls and repairs are then held until it is rebuilt.
#[utoipa::path(post, path = "/v1/catalog/distrust", responses((status = NO_CONTENT)))]
async fn distrust_catalog(State(control): Control) -> Result<StatusCode> {
    repeat(|| control.rebuilder.distrust()).await.map(|()| StatusCode::NO_CONTENT)
}

/// Says what is wrong, and what to do about it.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Status)))]
async fn status(State(control): Control) -> Result<Json<Status>> {
    let mut status = repeat(|| control.status.get()).await?;
    if let Some(problem) = control.waiting.problem() {
        // The others would only follow from it.
        (status.health, status.problems) = (problem.severity, vec![problem]);
    }
    Ok(Json(status))
}

/// Lists the busiest volumes, VMs, hosts or nodes.
#[utoipa::path(get, path = "/v1/top", params(TopQuery), responses((status = OK, body = Top)))]
async fn top(State(control): Control, Filtered(query): Filtered<TopQuery>) -> Result<Json<Top>> {
    repeat(|| control.usage.top(query)).await.map(Json)
}

/// Says where a VM's requests wait.
#[utoipa::path(get, path = "/v1/attachments/{name}/waits", params(("name" = String, Path)),
    responses((status = OK, body = VmWaits)))]
async fn waits(State(control): Control, Names([name]): Names<1>) -> Result<Json<VmWaits>> {
    repeat(|| control.usage.waits(&name)).await.map(Json)
}

/// Says how full each node, rack and zone is, and whether its loss could be repaired.
#[utoipa::path(get, path = "/v1/capacity", responses((status = OK, body = Capacity)))]
async fn capacity(State(control): Control) -> Result<Json<Capacity>> {
    control.node_views.await_admissions().await;
    repeat(|| control.room.capacity()).await.map(Json)
}

/// Sets a VM's schedule of backups, or the default.
#[utoipa::path(post, path = "/v1/backup-schedules", params(Meant),
    request_body = BackupSchedule, responses((status = OK, body = BackupSchedule)))]
async fn schedule_backups(
    State(control): Control,
    intent: Intent,
    Body(body): Body<BackupSchedule>,
) -> Result<Json<BackupSchedule>> {
    let intent = intent.taking(&["if_id", "if_revision"])?;
    repeat(|| control.schedules.set(&body, &intent)).await.map(Json)
}

/// Lists the schedules.
#[utoipa::path(get, path = "/v1/backup-schedules", params(Paging),
    responses((status = OK, body = Page<BackupSchedule>)))]
async fn backup_schedules(
    State(control): Control,
    Paged(paging): Paged,
) -> Result<Json<Page<BackupSchedule>>> {
    repeat(|| control.schedules.page(&paging)).await.map(Json)
}

/// Gives a VM's own schedule, with its id.
#[utoipa::path(get, path = "/v1/backup-schedules/{name}", params(("name" = String, Path)),
    responses((status = OK, body = BackupSchedule)))]
async fn backup_schedule(
    State(control): Control,
    Names([name]): Names<1>,
) -> Result<Json<BackupSchedule>> {
    repeat(|| control.schedules.get(Some(&name))).await.map(Json)
}

/// Gives the default schedule, with its id.
#[utoipa::path(get, path = "/v1/default-backup-schedule",
    responses((status = OK, body = BackupSchedule)))]
async fn default_schedule(State(control): Control) -> Result<Json<BackupSchedule>> {
    repeat(|| control.schedules.get(None)).await.map(Json)
}

/// Deletes a VM's own schedule, so that the default is for it too. Its backups stay.
#[utoipa::path(delete, path = "/v1/backup-schedules/{name}", params(("name" = String, Path), Meant),
    responses((status = NO_CONTENT)))]
async fn unschedule_backups(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
) -> Result<StatusCode> {
    let intent = intent.taking(&["if_id"])?;
    repeat(|| control.schedules.delete(Some(&name), &intent)).await.map(|()| StatusCode::NO_CONTENT)
}

/// Deletes the default schedule. Backups stay.
#[utoipa::path(delete, path = "/v1/default-backup-schedule", params(Meant),
    responses((status = NO_CONTENT)))]
async fn unschedule_default(State(control): Control, intent: Intent) -> Result<StatusCode> {
    let intent = intent.taking(&["if_id"])?;
    repeat(|| control.schedules.delete(None, &intent)).await.map(|()| StatusCode::NO_CONTENT)
}

/// For `baton backup`: has a cluster of version 20 or later remember that it makes backups in a place.
#[utoipa::path(post, path = "/v1/backup-places", request_body = BackupPlace,
    responses((status = OK, body = BackupPlace)))]
async fn note_backup_place(
    State(control): Control,
    Body(body): Body<BackupPlace>,
) -> Result<Json<BackupPlace>> {
    repeat(|| control.schedules.note_place(&body)).await.map(Json)
}

/// Lists the places where this cluster has made backups.
#[utoipa::path(get, path = "/v1/backup-places", params(Paging),
    responses((status = OK, body = Page<BackupPlace>)))]
async fn backup_places(
    State(control): Control,
    Paged(paging): Paged,
) -> Result<Json<Page<BackupPlace>>> {
    repeat(|| control.schedules.places(&paging)).await.map(Json)
}

/// Lists each VM that a schedule covers, with its last and next backup.
#[utoipa::path(get, path = "/v1/backup-jobs", params(Paging),
    responses((status = OK, body = Page<BackupJob>)))]
async fn backup_jobs(
    State(control): Control,
    Paged(paging): Paged,
) -> Result<Json<Page<BackupJob>>> {
    repeat(|| control.schedules.jobs(&paging)).await.map(Json)
}

/// For a worker: some of the jobs in its repository that are due, the longest due first.
#[utoipa::path(get, path = "/v1/due-backups", params(DueBackups),
    responses((status = OK, body = Page<BackupJob>)))]
async fn due_backups(
    State(control): Control,
    admin: Option<Extension<Admin>>,
    Filtered(filter): Filtered<DueBackups>,
) -> Result<Json<Page<BackupJob>>> {
    control.schedules.due(&filter.repository, admin.is_some()).map(Json)
}

/// For a worker: takes a job that is due, or keeps it for another minute.
#[utoipa::path(post, path = "/v1/backup-jobs/{name}/claim", params(("name" = String, Path)),
    request_body = BackupClaim, responses((status = OK, body = BackupJob)))]
async fn claim_backup(
    State(control): Control,
    Names([name]): Names<1>,
    Body(body): Body<BackupClaim>,
) -> Result<Json<BackupJob>> {
    repeat(|| control.schedules.claim(&name, &body.worker)).await.map(Json)
}

/// For a worker: ends its claim, and says how it went.
#[utoipa::path(post, path = "/v1/backup-jobs/{name}/report", params(("name" = String, Path)),
    request_body = BackupReport, responses((status = OK, body = BackupJob)))]
async fn report_backup(
    State(control): Control,
    Names([name]): Names<1>,
    Body(body): Body<BackupReport>,
) -> Result<Json<BackupJob>> {
    repeat(|| control.schedules.report(&name, &body)).await.map(Json)
}

/// For `baton standby`: stores the next revision of a standby's record.
#[utoipa::path(post, path = "/v1/standbys", request_body = Standby,
    responses((status = OK, body = Standby)))]
async fn put_standby(State(control): Control, Body(body): Body<Standby>) -> Result<Json<Standby>> {
    repeat(|| control.standbys.put(&body)).await.map(Json)
}

/// Lists the standbys.
#[utoipa::path(get, path = "/v1/standbys", params(Paging),
    responses((status = OK, body = Page<Standby>)))]
async fn standbys(State(control): Control, Paged(paging): Paged) -> Result<Json<Page<Standby>>> {
    repeat(|| control.standbys.page(&paging)).await.map(Json)
}

/// Gives a standby, with the last backup that it has whole.
#[utoipa::path(get, path = "/v1/standbys/{name}", params(("name" = String, Path)),
    responses((status = OK, body = Standby)))]
async fn standby(State(control): Control, Names([name]): Names<1>) -> Result<Json<Standby>> {
    repeat(|| control.standbys.get(&name)).await.map(Json)
}

/// For `baton standby`: deletes a standby's record, and nothing else.
#[utoipa::path(delete, path = "/v1/standbys/{name}", params(("name" = String, Path), Meant),
    responses((status = NO_CONTENT)))]
async fn delete_standby(
    State(control): Control,
    intent: Intent,
    Names([name]): Names<1>,
) -> Result<StatusCode> {
    let intent = intent.taking(&["if_id", "if_revision"])?;
    repeat(|| control.standbys.delete(&name, &intent)).await.map(|()| StatusCode::NO_CONTENT)
}
