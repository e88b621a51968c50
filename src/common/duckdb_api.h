// The part of DuckDB's stable C interface that Tercet uses. The libduckdb package has no header.
#pragma once

#include <cstdint>

struct ArrowSchema;

namespace tercet::duckdb_api {

using Handle = void*;  // each handle of the interface is a pointer to an opaque struct
using State = int;     // 0 for success

// duckdb_result. Only DuckDB reads its fields.
struct Result {
  uint64_t deprecated_counts[3];
  void* deprecated_pointers[2];
  void* internal_data;
};

// duckdb_string_t. Only DuckDB reads the bytes after the length.
struct String {
  uint32_t length;
  char prefix[4];
  char* data;
};

// Values of duckdb_type.
inline constexpr int kBooleanTypeId = 1;
inline constexpr int kBigintTypeId = 5;
inline constexpr int kDoubleTypeId = 11;
inline constexpr int kVarcharTypeId = 17;

using FunctionCallback = void (*)(Handle call, Handle chunk, Handle output);
using StateSizeCallback = uint64_t (*)(Handle call);
using InitializeCallback = void (*)(Handle call, Handle state);
using UpdateCallback = void (*)(Handle call, Handle chunk, Handle* states);
using CombineCallback = void (*)(Handle call, Handle* sources, Handle* targets, uint64_t count);
using FinalizeCallback = void (*)(Handle call, Handle* states, Handle output, uint64_t count,
                                  uint64_t offset);
using DestroyCallback = void (*)(Handle* states, uint64_t count);

extern "C" {
State CreateConfig(Handle* config) asm("duckdb_create_config");
State SetConfig(Handle config, const char* name, const char* value) asm("duckdb_set_config");
void DestroyConfig(Handle* config) asm("duckdb_destroy_config");
State OpenDatabase(const char* path, Handle* database, Handle config, char** error) asm("duckdb_open_ext");
void CloseDatabase(Handle* database) asm("duckdb_close");
void FreeMemory(void* memory) asm("duckdb_free");

State OpenConnection(Handle database, Handle* connection) asm("duckdb_connect");
void InterruptConnection(Handle connection) asm("duckdb_interrupt");
void CloseConnection(Handle* connection) asm("duckdb_disconnect");

uint64_t ExtractStatements(Handle connection, const char* sql,
                           Handle* statements) asm("duckdb_extract_statements");
const char* GetExtractionError(Handle statements) asm("duckdb_extract_statements_error");
void DestroyExtractedStatements(Handle* statements) asm("duckdb_destroy_extracted");
State PrepareStatement(Handle connection, Handle statements, uint64_t index,
                       Handle* prepared) asm("duckdb_prepare_extracted_statement");
const char* GetPreparationError(Handle prepared) asm("duckdb_prepare_error");
void DestroyPreparedStatement(Handle* prepared) asm("duckdb_destroy_prepare");

State ExecuteStatement(Handle prepared, Result* result) asm("duckdb_execute_prepared");
State StreamStatement(Handle prepared, Result* result) asm("duckdb_execute_prepared_streaming");
const char* GetResultError(Result* result) asm("duckdb_result_error");
uint64_t CountColumns(Result* result) asm("duckdb_column_count");
const char* GetColumnName(Result* result, uint64_t column) asm("duckdb_column_name");
Handle CopyColumnType(Result* result, uint64_t column) asm("duckdb_column_logical_type");
void DestroyType(Handle* type) asm("duckdb_destroy_logical_type");
Handle FetchChunk(Result result) asm("duckdb_fetch_chunk");
void DestroyChunk(Handle* chunk) asm("duckdb_destroy_data_chunk");
void DestroyResult(Result* result) asm("duckdb_destroy_result");

Handle CopyArrowOptions(Result* result) asm("duckdb_result_get_arrow_options");
void DestroyArrowOptions(Handle* options) asm("duckdb_destroy_arrow_options");
// Returns an error's data, or null.
Handle ExportSchema(Handle options, Handle* types, const char** names, uint64_t column_count,
                    ArrowSchema* schema) asm("duckdb_to_arrow_schema");
const char* GetErrorMessage(Handle error) asm("duckdb_error_data_message");
void DestroyError(Handle* error) asm("duckdb_destroy_error_data");

Handle CreateType(int type_id) asm("duckdb_create_logical_type");
Handle CreateFunction() asm("duckdb_create_scalar_function");
void SetFunctionName(Handle function, const char* name) asm("duckdb_scalar_function_set_name");
void AddFunctionParameter(Handle function, Handle type) asm("duckdb_scalar_function_add_parameter");
void SetFunctionResultType(Handle function, Handle type) asm("duckdb_scalar_function_set_return_type");
void SetFunctionCallback(Handle function,
                         FunctionCallback callback) asm("duckdb_scalar_function_set_function");
State RegisterFunction(Handle connection, Handle function) asm("duckdb_register_scalar_function");
void DestroyFunction(Handle* function) asm("duckdb_destroy_scalar_function");
void SetFunctionError(Handle call, const char* message) asm("duckdb_scalar_function_set_error");

Handle CreateAggregate() asm("duckdb_create_aggregate_function");
void SetAggregateName(Handle function, const char* name) asm("duckdb_aggregate_function_set_name");
void AddAggregateParameter(Handle function, Handle type) asm("duckdb_aggregate_function_add_parameter");
void SetAggregateResultType(Handle function, Handle type) asm("duckdb_aggregate_function_set_return_type");
void SetAggregateCallbacks(Handle function, StateSizeCallback get_size, InitializeCallback initialize,
                           UpdateCallback update, CombineCallback combine,
                           FinalizeCallback finalize) asm("duckdb_aggregate_function_set_functions");
void SetAggregateDestructor(Handle function,
                            DestroyCallback destroy) asm("duckdb_aggregate_function_set_destructor");
void SetAggregateError(Handle call, const char* message) asm("duckdb_aggregate_function_set_error");
void SetAggregateData(Handle function, void* data,
                      void (*destroy)(void*)) asm("duckdb_aggregate_function_set_extra_info");
void* GetAggregateData(Handle call) asm("duckdb_aggregate_function_get_extra_info");
State RegisterAggregate(Handle connection, Handle function) asm("duckdb_register_aggregate_function");
void DestroyAggregate(Handle* function) asm("duckdb_destroy_aggregate_function");

uint64_t CountChunkRows(Handle chunk) asm("duckdb_data_chunk_get_size");
Handle GetChunkVector(Handle chunk, uint64_t column) asm("duckdb_data_chunk_get_vector");
void* GetVectorData(Handle vector) asm("duckdb_vector_get_data");
uint64_t* GetValidityMask(Handle vector) asm("duckdb_vector_get_validity");
void CreateValidityMask(Handle vector) asm("duckdb_vector_ensure_validity_writable");
bool IsRowValid(uint64_t* validity_mask, uint64_t row) asm("duckdb_validity_row_is_valid");
void SetRowInvalid(uint64_t* validity_mask, uint64_t row) asm("duckdb_validity_set_row_invalid");
void AssignString(Handle vector, uint64_t row, const char* data,
                  uint64_t length) asm("duckdb_vector_assign_string_element_len");
const char* GetStringData(String* string) asm("duckdb_string_t_data");
}

}  // namespace tercet::duckdb_api
